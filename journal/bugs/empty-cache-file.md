# An empty cache file failed every k-means job

**Found by** an independent tester (model), operator tools.

**Symptom.** After a power loss, the workers were `UP` and had no Vector API, until `cds` was deleted.

**Cause.** `worker.options` and `vector.jar` replace `--add-modules`, and neither was synced.

**Fix.** Both are synced before the options are published. An empty one, as an earlier release may have left, selects the module instead.

**Test.** `InstallationStateTest.aTruncatedCacheFileLeavesTheWorkersTheVectorModule` failed before, with length 0. [A later fix](truncated-cache-file.md) covers other damage.
