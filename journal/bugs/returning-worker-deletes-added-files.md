# A returning worker deleted files that no `--overwrite` covered

**Found by** an independent tester (model), outputs, on the fixes of publication.

**Symptom.** A user added a file to an output on one machine. That machine was down during a keyed repeat, and its worker deleted the file on its return.

**Cause.** The record of a publication had no options, so every deferred deletion acted as `--overwrite`.

**Fix.** The record has the export's job, options and result names. The worker applies the same `ReplacementPolicy` as the export.

**Cost.** Four protocol fields. Only the last publication of a path is recorded, so a machine that has missed an overwrite and then a repeat keeps its lower generation.

**Test.** `StaleOutputsTest.aMissedRetryKeepsAddedFiles` and `aMissedExportWithoutOverwriteKeepsAnotherJobsOutput`.
