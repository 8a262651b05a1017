# `SequentialRunner` kept rows of zeros

**Found by** an independent tester (model), k-means and custom jobs.

**Symptom.** A histogram had bins 0 to 3 on a cluster, and 0 to 15 in `SequentialRunner`.

**Cause.** The cluster removes rows of zeros before `reduceGlobal`, because their presence would depend on restarts. The runner did not.

**Fix.** The runner removes them too.

**Test.** `ClusterEquivalenceTest.reduceGlobalGetsNoRowOfZeros` failed before.
