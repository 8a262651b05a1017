# A restore made workers delete the prepared parts of a published output

- **Found by:** a developer (model), by reading. The simulator reproduced it.
- **Symptom:** the backup was from between an export's two checkpoints, and the cluster stopped between its renames. If the machine that had renamed came back last, neither generation was whole.
- **Cause:** the restore ends the attempt, so the other workers deleted their prepared directories before any host had reported the generation.
- **Fix:** until every host has reported, directives end before a record with an ended attempt above its generation.
- **Rejected:** dropping the attempt at the restore. Its directories would stay, and an earlier release's attempt would not be reverted.
- **Cost:** until then, workers apply no later record either, so stale directories stay longer.
- **Test:** `OverlappingExportScenarioTest.aPublicationIsFinishedIfTheBackupHasItsCheckpointButNotItsRecord` failed before.
