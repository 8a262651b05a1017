# `coordinator restore` accepted a backup with damaged snapshots

- **Found by:** an independent tester (model).
- **Symptom:** The command succeeded, and the coordinator then refused to start.
- **Cause:** The check read only the snapshots' names.
- **Fix:** It verifies the latest snapshot's checksum, and that the log continues it. After a second tester's (model) find, it also requires `raft-meta`, and creates an empty `sm` directory that the backup has lost.
- **Cost:** One more read of that snapshot.
- **Test:** `DeclaredRestoreTest.aBackupWithDamagedOrMissingSnapshotsIsRefused` failed before.
