# A restore failed an export whose output the workers then finished

- **Found by:** a developer (model), as a limit of [recording before renaming](../record-before-rename.md).
- **Symptom:** `FAILED` with "rolled back", although the path had the new output.
- **Cause:** the restore entry failed every export, since the lost history may have replaced its output.
- **Fix:** a recorded export stays. It can record nothing until every host has reported. If a report shows a later generation, a deletion or a download at its path, it completes without writing, as it did in the lost history. Otherwise it runs again.
- **Cost:** it may write its output once more, under a higher generation.
- **Tests:** `OverlappingExportScenarioTest.aRecordedExportCompletesAfterADeclaredRestore` and `.aRestoredRecordedExportKeepsTheLaterStateOfItsPath` failed before. `RestoredCatalogScenarioTest.anOutputSurvivesABackupFromAnyStepOfItsExport` had asserted the failure for every backup, and now asserts completion for those with the record.
