# After a restore, a night whose result had expired failed on every repeat

**Found by** an independent tester (model), operator.

**Symptom.** `DATA_LOST: every copy of block ... is lost`, also with `--overwrite`.

**Cause.** The restored metadata names blocks that were deleted after the backup. The clients ran a job again only if its export gave `NOT_FOUND`.

**Fix.** `run`, the other commands and Python's `run_job` also run it again if the export gives `DATA_LOST`. That code from a submission is about a dataset,
and still ends the command. Letting the leader expire such a result was rejected, since it would also hide a real loss from `cluster status`.

**Status.** `cluster status` still counted those blocks as unavailable. Now a block counts the holders that [returned after the rollback](../restore-after-deletion-fails-job.md) with the same disk, but without it.
If every block of a result has two such holders and no copy, the lost history has released it, and the status omits it. Nothing is deleted, so a copy that appears later counts again.
The first version failed its test, because a power loss brought deleted files back. A worker now syncs its directory once its deletion queue is empty, at the cost of one sync per batch, not measured. A result whose deletion the stop interrupted still counts as unavailable.
Lost disks do not qualify. A result whose files were all removed from two intact disks around the restore looks the same, since a worker keeps no record of its deletions. So does one that has moved entirely, until its new holders start.
`ClusterStatusScenarioTest.aResultThatWasReleasedAfterTheBackupIsNotUnavailable` failed before, and `aResultWhoseDisksWereLostAfterTheBackupIsUnavailable` guards against a hidden loss.

**Tests.** `RepeatedCommandTest.aJobRunsAgainIfTheBlocksOfItsResultAreLost` and `test_repeated_call_runs_again_after_its_result_is_lost` failed before.
