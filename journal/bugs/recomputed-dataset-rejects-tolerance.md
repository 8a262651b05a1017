# A recomputed dataset rejected a tolerance that it met before

- **Found by:** independent tester (model), on real processes.
- **Symptom:** After an outage of most workers, and with all of them up again, a PageRank command that had completed on a stored dataset failed with `INVALID_INPUT`. Its tolerance was near the rounding limit.
- **Cause:** The dataset kept the partitions of the import on the remaining workers. They are larger, and so is the rounding margin: the least tolerance rose from 1.2e-12 to 2.1e-12 in the test.
- **Fix:** The recomputation of a stored graph has at least the dataset's number of partitions.
- **Cost:** The remaining workers import and run more, smaller partitions. That was not timed.
- **Limit:** The partitions' boundaries can differ, so the margin is close to the earlier one, but need not equal it.
- **Test:** `RecomputeToleranceScenarioTest.aRecomputedDatasetAcceptsTheSameTolerance` was expected to fail. The stored case of `.aJobReturnsToTheImportThatMeetsItsTolerance` keeps its fault, and now asserts completion instead of a wait.

Keeping both manifests until the holders return was not built: it changes the stored record, and pins both on disk.
