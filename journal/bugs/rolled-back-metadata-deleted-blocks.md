# Empty or rolled-back metadata made the workers delete blocks

- **Found by:** the design review (model), and an independent tester (model), recovery.
- **Symptom:** coordinators that started on a zeroed or emptied log, or from the unused template, reported `UP`, and the workers deleted every block. Restoring a complete backup then gave `DATA_LOST`.
- **Cause:** a block was garbage if its scope was below the counter and no manifest named it. That holds only if the metadata is the newest that ever existed, which no coordinator can know alone.
- **Fix:** damaged logs are [refused](damaged-log-passed-as-shorter.md). An intact old or unused disk cannot be, so the workers are the witnesses. `ObservedHistory` stores the newest log position that a worker saw. A leader that lacks it collects nothing there and reports a rollback, and the worker retains every block that it then holds. A disk of an earlier release derives a position from its highest block scope.
- **Rejected, not built:** exempting only the scopes that the restored log never allocated, as the review proposed. It misses a result whose attempt was running in the backup, and whatever retention or a user deletes under the wrong backup. An expiry time would make a wrong restore irreversible without anyone deciding so.
- **Limit:** the position is stored in the background, so a worker that loses power can forget the last few milliseconds. A worker that was down since the backup has no evidence, and deletes its copies of what the restored metadata deletes.
- **Cost:** after a rollback, older blocks keep their space until the operator deletes `retained-before-*`. A worker creates an empty file and syncs its directory when a directive has a new state version, one at a time and off the event loop. Heartbeats and directives have new fields.
- **Tests:** `RollbackScenarioTest`: `emptyMetadataDeletesNoBlock`, `blocksSurviveADeletionInTheWrongBackup`, `aResultSurvivesABackupFromTheMiddleOfItsLastStage`, `deletingTheRetentionFileFreesTheBlocks`.
