# An accepted job had no disk space for its result

- **Found by:** independent tester (model), durability.
- **Symptom:** k-means on 4 million points was accepted on three 26 MiB disks, and retried "The disk is full" forever.
- **Cause:** the estimate counted only the input, and a job on a stored dataset had no disk check.
- **Fix:** the leader adds 4 bytes a point, or 48 a vertex for three rounds of ids and values, to the real block lengths, and doubles the sum for replicas. It compares that with the free space from before the import wrote. It uses the manifest's counts, so datasets of earlier releases are covered.
- **Other options:** the current free space cannot decide, because it already lacks an unknown part of the job's own blocks.
- **Cost:** a graph job on nearly full disks can be refused although fewer checkpoints would have fitted. Id columns, long string ids and models are not counted in the result, and an election during the import skips the check; such a job [waits](imports-filled-the-disks.md).
- **Test:** `DiskShortageScenarioTest.aJobWhoseResultDoesNotFitBesideItsInputIsRefused` and `aJobOnADatasetIsRefusedIfItsResultDoesNotFit`.
