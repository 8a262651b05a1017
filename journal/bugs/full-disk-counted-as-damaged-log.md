# A full disk counted as a damaged log

**Found by:** a developer (model), by reading. A test on a full tmpfs confirmed it.

**Cause.** Ratis writes a lock file while it opens a log, and every failure to open counted as damage. A member with peers then tried to rejoin as a replacement, although its log was intact.

**Fix.** If the log fails to open while less than 64 KiB are usable, the coordinator exits and names the full disk. The error text cannot decide this, since it depends on the locale.

**Cost.** None. An exhausted quota or inode table is not recognized.

**Test:** `SmallFileSystemTest.fullDiskIsNotReportedAsADamagedLog`.
