# An expired worker's return reopened a finished restore

- **Found by:** independent tester (model), on real processes.
- **Symptom:** `unreportedSinceRestore` named a machine that had joined and expired after the restore, and every export on the workers failed. A restore also waited for machines that had expired before its backup.
- **Cause:** Workers report the disks that they have seen. Expiry left no trace of a disk, so it looked like one from a lost history.
- **Fix:** The metadata keeps the disk ids of the last 100,000 expired workers.
- **Cost:** Up to 800 kB in a snapshot. A restore does not wait for a disk that expired before the backup and returned after it. A disk that expired in an earlier release is still unknown, and needs `cluster remove HOST` once.
- **Test:** `WorkerExpiryScenarioTest.aRestoreAwaitsNoExpiredWorker`.

**Rejected.** Ignoring the reports once a restore has no unreported name: a machine of the lost history that starts late may be the only one that knows another.
