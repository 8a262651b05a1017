# A large model beside cached points exceeded `--worker-memory`

- **Found by:** an independent tester (model).
- **Symptom:** k = 18,000 x 768 reached 1,377 MiB on workers of `1024m`. 24.5 million points of 4 dimensions reached 739 MiB on `600m`.
- **Cause:** The import caches points in half of the job memory, before the model's size is known. Admission counts them as streamed, and nothing released them.
- **Fix:** `PointMemory` divides what the model leaves, and releases the blocks that do not fit before the first map. See [k-means in bounded memory](../kmeans-bounded-memory.md).
- **Cost:** A worker that must release blocks starts only when those are durable, and then reads them through the page cache.
- **Test:** `WorkerMemoryTest.cachedPointsAreReleasedBeforeTheModelNeedsTheirMemory`.

The first version left the points all of the job memory beyond the model and the state, and reached 1,101 MiB. I had believed that a worker needs half of the model's estimate. With two workers the live heap was all of it.

The second version peaked at 1,032 MiB in one run and at 1,143 in another. From reading, an import that starts to stream late has queued writes, for which the trimming did not wait, so mappers retained those blocks.
It now waits for them too, until none has ended for 5 s (`WorkerMemoryTest.mapsWaitForTheQueuedWritesOfAStreamingImport`). That this caused the 1,143 MiB is not confirmed.
