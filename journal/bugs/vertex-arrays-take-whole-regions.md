# Admission omitted the whole regions of vertex arrays

- **Found by:** an independent tester (model).
- **Symptom:** PageRank on 11.2 million vertices was accepted at 68% of two workers of 600 MiB with 7 threads, and ran out of memory in both attempts.
- **Cause:** G1 gives whole regions of 1 MiB to an array of 512 KiB or more, so a unit of 133,000 vertices takes 13 MiB instead of 7.
- **Fix:** The import adds that rounding to each unit's heap if its workers use G1. This is partial: the waste remains, and the reported job is refused although one thread completes it.
- **Cost:** Workers with little memory for each thread accept up to half fewer vertices.
- **Test:** `IterationMemoryTest.largeArraysTakeWholeRegions` checks the formula only.

Workers below 1.5 GiB [now use the serial collector](../worker-memory.md#workers-of-up-to-15-gib), and the reported size completes on them. Larger ones keep the waste
(`IterationMemoryTest.regionsAddUnderATenthToTheUnitsOfAWorkerWithManyThreads`). A G1 heap is only 1.09 times the memory for jobs, and the scratch arrays of the threads are not counted. The tester's jobs at 89% after a loss and at 97% ran out of memory,
and the rounding adds only a few percent to some of them. They were not run again. Units cut just below a multiple of a region would remove the waste, and were not tried.
