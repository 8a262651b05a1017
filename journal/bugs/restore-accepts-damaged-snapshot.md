# `coordinator restore` accepted a backup with damaged snapshots

- **Found by:** an independent tester (model).
- **Symptom:** The command succeeded, and the coordinator then refused to start.
- **Cause:** The check read only the snapshots' names.
- **Fix:** It verifies the latest snapshot's checksum, and that the log continues it.
- **Cost:** One more read of that snapshot.
- **Test:** `DeclaredRestoreTest.aBackupWithDamagedOrMissingSnapshotsIsRefused` failed before.
