# A recomputed dataset rejects a tolerance that it met before (open)

- **Found by:** independent tester (model), on real processes.
- **Symptom:** After an outage of most workers, and with all of them up again, a PageRank command that had completed on a stored dataset fails with `INVALID_INPUT`. Its tolerance is near the rounding limit.
- **Cause:** The dataset keeps the partitions of the import on the remaining workers. They are larger, and so is the rounding margin: the least tolerance rises from 1.2e-12 to 2.1e-12 in the test. A job that was accepted [returns to the earlier blocks](reimport-rejects-tolerance.md).
- **Remedy:** Delete the dataset and import it again, or pass the tolerance that the error names.
- **Test:** `RecomputeToleranceScenarioTest.aRecomputedDatasetAcceptsTheSameTolerance`, expected to fail.

No fix was built. The repeated import could be given the first one's partition count, which changes how the workers plan an import and its memory.
Or the dataset could keep both manifests until the holders return, which changes its stored record and pins both on disk.
