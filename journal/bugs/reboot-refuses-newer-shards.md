# A reboot makes complete, newer shards give `DATA_LOST` (open)

**Found by** an independent tester (model), clock and space fixes. 4ccec135 completes the job.

**Symptom.** All clocks are right. A machine writes its shard after another's removal, and reboots before its worker has heard of that removal. It was either cut off, or its worker was down and had saved its clock within the 30 s before the write. PageRank fails with `DATA_LOST`.

**Cause.** [Each boot counts as a step](corrected-boot-hid-removal.md), with the last log position that the worker had seen. `InputCompleteness.hasFileOlderThan` treats a file in that step's range as older than every later loss. By the code, this lasts until 16 more boots evict the record.

**Why it is open.** No fix was attempted. The worker stores the same readings if its clock was fast until the reboot and the shard preceded the removal. Undoing the record of boots would bring that wrong answer back. A `_MANIFEST` or `--accept-lost-shards` lets the job run.

**Test.** `ClockHistoryTest.aRebootDoesNotOrderANewerShardBeforeARemoval` is expected to fail. It covers the stopped worker.
