# An export that was cancelled after an undeclared restore left an incomplete output

- **Found by:** a developer (model), as a limit of [recording before renaming](../record-before-rename.md).
- **Symptom:** the backup had the running attempt, the cluster stopped between two renames, and the export was cancelled before the workers returned. Neither generation was whole until the next export.
- **Cause:** an export takes less than a heartbeat interval, so no worker had stored a position after the backup, and none revealed the restore.
- **Fix:** the leader sends directives at an export's first two checkpoints. Workers store their positions as usual, and report their outputs after the restore, so the others rename too.
- **Rejected, not built:** reporting outputs at every start, which would keep a worker out while an output's mount hangs. Awaiting the stored position before the rename, which would let a failing data disk stop an export.
- **Cost:** two directives and two stored positions for each worker and export.
- **Remains:** the position is stored in the background. A backup from between the two checkpoints has no witness if every machine stops before that write ends, or if the first worker to return has not stored it and deletes its prepared parts. Jobs refuse that output.
- **Tests:** `OverlappingExportScenarioTest.aPublicationThatIsCancelledAfterAnUndeclaredRestoreIsFinished` failed before. `.aJobReadsNoMixedOutputAfterAnUndeclaredRestoreAndACancellation` relied on the bug, and now gives the workers older data disks, so that no witness exists.
