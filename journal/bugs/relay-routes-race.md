# A data race failed graph jobs

**Found by** an independent tester (model), graph jobs.

**Symptom.** `ConcurrentModificationException` in `Routes.createStreams`, without a fault, on a worker with several threads and no partition.

**Cause.** The relay tasks filled one `HashMap` from several compute threads. A worker's own bundle normally fills the entry first.

**Fix.** The map is concurrent.

**Test.** `RoutesTest` releases four threads at a barrier. It threw before.
