# A publication that a lost history had interrupted stayed incomplete

- **Found by:** a developer (model), as a limit of [reserved generations](restored-export-generation.md).
- **Symptom:** the cluster stopped after some machines had published an export, and was restored from a backup without that export. The highest `_GENERATION` lacked parts until the next export.
- **Cause:** workers revert only the attempts that the leader lists. A machine that has published cannot decide alone: its disk is the same if the attempt was confirmed, and others have deleted their earlier output.
- **Fix:** a worker writes `blocks/unpublished-*` before it reports its parts, and deletes it after it has published, before it reports that. The confirmation needs all of these reports, so one such file proves that no history has confirmed the attempt, and that no machine has deleted its earlier output.
  Each registration carries these files. The leader adds the unknown ones as ended attempts, which the workers revert as usual.
- **Rejected, not built:** completing the staged parts, since a worker deletes them when its attempt ends. Reporting only after a detected rollback, since a backup can have the attempt without its checkpoint, and the worker need not have seen more.
- **Cost:** a page and three syncs for each machine and export, not timed. A worker keeps the files of its last 100 failed attempts.
- **Limit:** the output stays incomplete until a worker with such a file registers, and until the next export if all of them have lost their data directories or could not write the file.
- **Tests:** in `OverlappingExportScenarioTest`, `aPublicationThatTheLostHistoryInterruptedLeavesAWholeOutput` and `aPublicationIsRevertedIfTheBackupHasItsAttemptButNotItsCheckpoint` fail without the fix. `aPublicationThatTheLostHistoryConfirmedStays` is the control.
