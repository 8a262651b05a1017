# The edges of slow vertices exhausted the heap

- **Found by:** an independent tester (model).
- **Symptom:** A personalized PageRank on 80 million edges and two workers of 256 MiB ran out of memory in round 6 of both attempts.
- **Cause:** Each task could select more of its unit as slow, and nothing limited the copies of their edges.
- **Fix:** An extraction reserves its peak from the [cache budget](../graph-memory.md). Without it, the unit keeps its earlier slow vertices.
- **Cost:** A job whose slow vertices exceed the budget needs more dense tasks.
- **Test:** `UnitPropertyTest.slowVerticesStayWithinTheCacheBudget`, `aLowerCacheBudgetRevokesTheSlowVertices`.
