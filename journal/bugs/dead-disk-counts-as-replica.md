# A dead disk counted as a replica for ever

**Found by:** an independent tester (model), durability. After a file system shut down, its worker stayed `UP`, nothing was repaired, and a second loss destroyed the dataset.

**Cause.** Java reports EIO from `open` like the descriptor limit, so the scrubber ignored it. Missing files were also found only at the scrub rate.

**Fix.** `DiskWatchdog` syncs one byte every 10 s and halts the node after three failures in a row. A single file that cannot be opened is lost if `disk-id` opens between its failures. After a loss, the scrubber checks the next block at once.

**Rejected or wrong.** Matching the error text depends on the locale. Reporting every failed `open` as a loss would let the descriptor limit on two holders fail a job with `DATA_LOST`.

**Cost.** One small synced write for each node every 10 s, and a new file `disk-probe`. A node whose disk has become read-only exits too.

**Test:** `DiskWatchdogTest.removedDataDirectoryIsFatal`, `ReplicaEvidenceTest.filesThatCannotBeOpenedAreAllReportedLostAndKept`.
