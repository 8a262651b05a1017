# A truncated cache file failed k-means, or the workers' start

**Found by** an independent tester (model), operator.

**Symptom.** With half of `cds/vector.jar`, k-means failed with `NoClassDefFoundError`. With half of `cds/worker.options`, the workers exited.

**Cause.** [The earlier fix](empty-cache-file.md) only required that both files are not empty.

**Fix.** `cds/checksums` is written last, and the caches apply only while both files match it.

**Cost.** Each command reads the two files once more, not measured.

**Test.** `InstallationStateTest.aTruncatedCacheFileLeavesTheWorkersTheVectorModule` failed before, with length 4.
