# Threads opened several weighted hubs at once

- **Found by:** an independent tester (model).
- **Symptom:** PageRank on 12 hubs of 2.5 million edges with weights near 1e-30 was accepted on 12 threads, and ran out of memory in both attempts.
- **Cause:** A unit holds about 32 bytes an edge while it transforms its weights, and only the thread count limited the opening units.
- **Fix:** Their blocks may have 1/12 of the memory together, unless there is only one.
- **Cost:** Hubs open one after another.
- **Test:** `WorkerMemoryTest.largeUnitsOpenOneAtATime`.
