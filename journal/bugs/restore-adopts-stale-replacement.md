# A restore replaced a newer result by a recomputation of the lost history

- **Found by:** an independent tester (model), on real processes. [The fix for recomputations across a restore](restore-after-recomputation.md) caused it, and no release has it.
- **Trigger:** A job is running in the backup. It completes, and its result is recomputed. After the restore it completes again, and a worker with the recomputation's manifest block restarts.
- **Symptom:** A second read had other values. If the stale result's blocks had been deleted, as the last step of a restore does, the read gave `DATA_LOST`.
- **Cause:** The leader adopted any reported manifest of the job, even one that was older than the job's result.
- **Fix:** It adopts a manifest only if its scope is above that of every block of the result. Scopes follow the wall time across histories.
- **Limit:** That order fails if the restored leader's clock is behind the lost history's last election.
- **Test:** `RecomputeRestoreScenarioTest.aJobThatCompletesAfterTheRestoreKeepsItsOwnResult`, which failed before.
