# A restored export ran again, and overwrote another night through a moved link

- **Found by:** an independent tester (model). A regression of e6d70c81.
- **Symptom:** The backup had an export's record but not its end. After a rollback of the link and a restore, the export replaced the previous night on every machine.
- **Cause:** The new attempt wrote a new generation and resolved its location anew. e6d70c81 had also relaxed the test of restores to accept any higher generation.
- **Fix:** An export whose record precedes a restore runs `RenamingExportStage` if every host with a part is a member: a host that has the recorded generation does nothing, and another renames what it has prepared. Every attempt after the record uses the host's recorded real path (`StageAssignment.recorded_target`).
- **Cost:** A restored export fails with `DATA_LOST` if a member's part was moved or lost, even if the result still exists. Export it again.
- **Test:** `MovedLinkScenarioTest.aRestoredExportDoesNotFollowALinkThatWasMovedBack` and `aRestoredExportKeepsANightThatWasRenamedToItsPath`. `RestoredCatalogScenarioTest.anOutputSurvivesABackupFromAnyStepOfItsExport` again requires the same generation.

Ending the export from the workers' reports was rejected: they name no host, and a worker reports an applied record without its directory. From reading, two cases remain if a host with a part is absent, so that the export writes again: a night that was renamed to the recorded path is replaced, and a host that took no part in the record follows its link.
