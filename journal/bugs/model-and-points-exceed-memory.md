# A large model beside cached points exceeded `--worker-memory`

- **Found by:** an independent tester (model).
- **Symptom:** k = 18,000 x 768 reached 1,377 MiB on workers of `1024m`. 24.5 million points of 4 dimensions reached 739 MiB on `600m`.
- **Cause:** The import caches points in half of the job memory, before the model's size is known. Admission counts them as streamed, and nothing released them.
- **Fix:** `PointMemory` divides what the model leaves, and releases the blocks that do not fit before the first map. See [k-means in bounded memory](../kmeans-bounded-memory.md).
- **Cost:** A worker that must release blocks starts only when those are durable, and then reads them through the page cache.
- **Test:** `WorkerMemoryTest.cachedPointsAreReleasedBeforeTheModelNeedsTheirMemory`.

The first version left the points all of the job memory beyond the model and the state, and reached 1,101 MiB. I had believed that a worker needs half of the model's estimate. With two workers the live heap was all of it.

The second version peaked at 1,032 MiB in one run and at 1,143 in another. From reading, an import that starts to stream late has queued writes, for which the trimming did not wait, so mappers retained those blocks.
It now waits for them too, until none has ended for 5 s (`WorkerMemoryTest.mapsWaitForTheQueuedWritesOfAStreamingImport`). That was not the cause of the excess: the next run reached 1,119 MiB.

After that, such a worker exceeded its option by up to 12%, against 34% before. At a peak of 1,138 MiB the heap had its full 854 MiB, and native allocations had 186 MiB; trimming malloc's pool freed nothing.
The peak comes with the reduce of the first rounds, so the direct buffers of the network are the suspect. That is not confirmed, and no quick test shows it.
An independent tester (model) also saw up to 709 MiB on workers of `600m`, with 24.5 million points of 2 dimensions and `--distances`, against 747 MiB before.

Native memory tracking then showed that the suspect was wrong: the JVM's own memory did not fit beside the heap, and the guard checked too rarely. See [the measurements](../worker-memory.md#workers-of-up-to-15-gib),
`MemoryGuardTest.burstOfGarbageBetweenTwoChecksStaysWithinTheLimit` and `NodeCommandLineTest`. The tester's job now peaks at 1,018 MiB. The many points had [a cause of their own](caches-ignore-point-state.md).
