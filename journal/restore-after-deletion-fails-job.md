# A restore after a deletion of surplus copies failed an accepted job

- **Found by:** independent tester (model), surplus copies.
- **Symptom:** after a metadata backup, a block moves from workers 0 and 2 to workers 0 and 1, by a repair and a deletion. Disk 0 is lost, the backup is restored, and worker 1 starts last. The backup's accepted job failed with `DATA_LOST`, although a new job on the same dataset completed. A submission on the dataset and a read of a result gave the same error.
- **Cause:** the registrations of workers 0 and 2 empty the restored holder list. `JobAborter`, `LeaseTracker` and `attachDataset` each took that as final before worker 1 had reported its inventory.
- **Fix:** before the leader tells the first worker of a rollback, it commits `has_outdated_inventory` for every member that has not answered it. A registration, a removal, or a heartbeat of the registered process clears the mark. All three places ask `BlockTable.isLost`, which is false while a member has the mark. It is replicated, because the last step of a restore restarts the cluster, and the workers report a rollback only once.
- **A holder that joined after the backup** is no member, and blocks move to added workers. A registration names the disks that its worker has seen, so the leader also waits if it lacks one. That ends 2 minutes after the last report of a rollback, since nobody can remove such a machine.

| Rejected option, not built | Why |
|---|---|
| Wait for every worker that is down | Without a restore too, one unrelated dead worker would hide a real loss. |
| Wait for the workers that this leader has not heard | The same, after any election. |

- **Cost:** one log entry in a term that finds a rollback. After a restore, a real loss is reported only once every member has started or is removed. The wait names those workers. A [released result](bugs/lost-result-fails-repeat.md) does not wait.
- **Open:** an added holder that starts later still fails the job: `aRestoredJobWaitsForAnAddedHolderThatStartsLate`. An unbounded wait would hold, for ever, each restored job whose input the lost history has deleted.
- **Open:** nothing reveals the rollback while all workers that have returned have empty disks. If they were a block's holders in the backup, the job fails with a false `DATA_LOST`: `aRestoredJobWaitsForAHolderIfAllReturnedWorkersHaveEmptyDisks` is expected to fail.
  The leader has the same log and registrations as after a restart that lost two disks, so only the first rejected option could fix it. No block is deleted, and a new job has the right result: `aDatasetSurvivesARestoreWhoseFirstWorkersHaveEmptyDisks`.
  An independent tester (model), operator, saw it once on real processes, without a control. A dataset's two holders were drained after the backup, lost their disks, and started with the restored coordinators, before the other two members of the backup. The accepted job failed within seconds, and a new job completed once those two were up.
- **Test:** in `SurplusCopyScenarioTest`, `aRestoredJobWaitsForAHolderThatTheBackupDoesNotName`, `aRestoredJobFailsOnceTheLastUnreportedWorkerIsRemoved`, `aRestoredDatasetIsNotLostBeforeAllWorkersHaveReported` and `aRestoredResultIsNotLostBeforeAllWorkersHaveReported` failed before. The first lacked the initial centroids that its final check assumes, and now has them.
