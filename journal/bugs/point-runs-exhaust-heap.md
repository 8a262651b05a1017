# A point import kept 128 KiB for each finished run

**Found by** an independent tester (model), core.

**Symptom.** 2 MB of points with `partitions-per-worker=2000` exhausted `256m` workers.

**Cause.** The attempt holds each `RunReader`, whose `close` kept its batch.

**Fix.** `close` releases the batch and its ids.

**Test.** `CustomJobIsolationTest.manySmallPointPartitionsFitInASmallHeap` failed before.
