# A recorded export whose result was lost waited for ever

- **Found by:** a developer (model), as a cost of [recording before renaming](../record-before-rename.md).
- **Symptom:** the export, and each job that read its path, waited until it was cancelled, even past its deadline.
- **Cause:** a recorded export must not fail, and each attempt wrote the output again from the result.
- **Fix:** every part is prepared before the record, so `RenamingExportStage` only renames. It waits for the hosts that the record names. If one of them is removed, or has lost its prepared directory, no output can be whole, and the export fails with `DATA_LOST`.
- **Rejected:** ending the job and leaving the renames to the workers. It would be `COMPLETE` before its output is there.
- **Cost:** that one failure changed the output, until [a later fix](failed-export-changes-output.md).
- **Tests:** `OverlappingExportScenarioTest.aRecordedExportCompletesWithoutItsResult` and `.aRecordedExportFailsOnceItsResultAndAPreparedPartAreLost` failed before.
