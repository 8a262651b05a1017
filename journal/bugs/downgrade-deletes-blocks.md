# An earlier release opened newer metadata, and deleted blocks

- **Found by:** independent tester (model), on real processes.
- **Symptom:** Release 9d369297 started on an upgraded cluster without a warning. Within 8 s it deleted the centroids that only the newer rules retain.
- **Cause:** Only the metadata version had risen, which that release does not read. The format version was still 1.
- **Fix:** New entries and snapshots have format version 2, at which every earlier release stops. Version 1 is still read, so earlier logs and backups open. Releases since a15f75d7 also check the metadata version, so a later change of rules needs no new format version.
  The protocol version rises to 5 as well, so that an earlier coordinator cannot join newer ones.
- **Cost:** After the first new entry, the only way back is a backup from before the upgrade.
- **Test:** `RecomputeUpgradeTest.readsFormatVersion1AndWritesAHigherOne`.
