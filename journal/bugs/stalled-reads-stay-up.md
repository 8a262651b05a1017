# A worker whose disk stalled only on reads stayed `UP`

**Found by** an independent tester (model), core, by reading.

**Symptom.** With `read` and `pread` stalled below its data directory, one of three real workers was still `UP` after 75 s. A new PageRank and two exports completed meanwhile, so no hung job was shown. The injected fault does not cover mapped blocks.

**Cause.** The probe wrote and synced, but only checked its access to `blocks/disk-id`.

**Fix.** It also reads that file with direct I/O, so the worker pauses as for a [stalled write](worker-disk-stall.md). In the same run it becomes `DOWN`. An error of that read is ignored, because the descriptor limit or one bad sector is no dead disk.

**Cost.** One read of 4 KiB every 10 s. The probe still misses a stall of single files, and stalled reads on a file system without direct I/O.

**Test.** `DiskWatchdogTest.probeWaitsForBlockedRead`.
