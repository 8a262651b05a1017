# An unreadable block directory counted as a replica for ever

**Found by:** an independent tester (model), storage. With one sector of the ext4 directory `blocks` zeroed, no block file opened, but the worker stayed `UP`. Nothing was repaired, and a second loss destroyed the dataset.

**Cause.** If `disk-id` does not open either, the scrubber leaves the verdict to the watchdog. Its probe wrote outside `blocks`, and kept succeeding.

**Fix.** A worker's probe also calls `access` on `blocks/disk-id`, which needs no descriptor. Three failures in a row halt the worker.

**Rejected.** Moving `disk-probe` into `blocks`: an open file pins its directory entry, so the probe would never read the directory.

**Cost.** A worker whose `blocks/disk-id` is deleted while it runs exits too.

**Test:** `DiskWatchdogTest.unreadableBlockDirectoryIsFatal`. `ForegroundNodesTest.everyNodeProcessProbesItsDisk` shows that real processes run the probe.
