# Running workers ignored restored coordinators

- **Found by:** the design review (model), and an independent tester (model), recovery.
- **Symptom:** after all coordinators were restored, the workers stayed `DOWN` and logged nothing. `cluster start` did nothing, since their processes ran.
- **Cause:** a worker drops directives with a lower term, state version or probe, which it must do for a deposed leader.
- **Fix:** `RollbackDetector` sees that a heartbeat is ahead of the leader, has a majority confirm the leadership, and reports a rollback. The worker exits with that reason, and joins at its next start.
- **Rejected, not built:** rejoining in the same process. Its attempts, caches and registration all belong to the lost history, and a new incarnation discards them at once.
- **Cost:** workers need a start after a restore or a `--force-vote` that lost entries, by their supervisor or `cluster start`.
- **Tests:** `RollbackScenarioTest.runningWorkersExitAndThenJoinTheRestoredCoordinators` and `runningWorkersExitIfOnlyTheTermWentBack`.
