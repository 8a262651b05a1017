# An error of one worker's data disk failed an export on the workers

**Found by** the history checker of an independent tester (model), core. It is a regression of [3e5b8bf4](lost-history-interrupted-publication.md).

**Symptom.** A machine's data disk failed, and its output disk worked. `sssp --output-on-workers` exited with "Input/output error".

**Cause.** After it has published, a worker deletes `blocks/unpublished-*` and syncs that directory. An error there failed the export.

**Fix.** The worker retries every second, and reports its publication only afterwards. If the disk stays dead, the worker exits, and the export restarts without it.

**Regression.** A further tester (model) saw the export hang, because the probe ignores errors of a full disk and never writes in `blocks`. After 60 tries the export now fails with the cause. `anExportEndsIfADataDiskKeepsFailing` failed before.

**Open.** It should go on without that worker, which needs the worker to exit. `anExportCompletesIfADataDiskKeepsFailing` is expected to fail.

**Rejected.** With the error ignored, a surviving file could revert a confirmed output after a restore.

**Test.** `OverlappingExportScenarioTest.anExportOutlastsErrorsOfAWorkersDataDisk` failed before.
