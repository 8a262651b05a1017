# A restore after a deletion of surplus copies fails an accepted job (open)

- **Found by:** independent tester (model), surplus copies.
- **Symptom:** after a metadata backup, a block moves from workers 0 and 2 to workers 0 and 1, by a repair and a deletion. Disk 0 is lost, the backup is restored, and worker 1 starts last. The backup's accepted job fails with `DATA_LOST`, although a new job on the same dataset completes.
- **Cause:** the registrations of workers 0 and 2 empty the restored holder list. `JobAborter.checkReadable` takes that as final before worker 1 has reported its inventory.
- **Fix:** none was attempted, for lack of time. Waiting for every worker that is down would let one unrelated dead worker hide a real loss indefinitely. The job should wait only for workers that have not reported their inventory since the rollback.
- **Workaround:** submit the job again once all workers are up.
- **Test:** `SurplusCopyScenarioTest.aRestoredJobWaitsForAHolderThatTheBackupDoesNotName` is expected to fail, with "every copy of block ... is lost".
