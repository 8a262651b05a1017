# Machines that booted with corrected clocks hid a removed machine's shards

**Found by** an independent tester (model), lost shards and clocks. 4ccec135 has it too.

**Symptom.** Three machines with clocks 90 s fast wrote shards while their workers ran, and lost power for 100 s. One was removed, and the others booted with the right time. PageRank completed on 1,000 of 1,500 edges.

**Cause.** No reading decreased, so `ClockHistory` stored no step, and the first sample after the boot replaced the reading that proved the order.

**Fix.** Each boot is stored as a [step](restart-forgets-clock-step.md), with the times that the clock had shown before it and the worker's position in the log. Of the 16 records, the oldest boot is dropped first.

**Cost.** Not measured. Up to 16 empty files on each worker. A range ends 30 s after the last stored reading. If a worker was cut off from the leader from before a loss until its reboot, the files of that period count as older than the loss.

**Limit.** A worker that already has 16 backward steps keeps no boot.

**Test.** `ClockHistoryTest.keepsTheLastReadingOfEachRecentBoot` failed before. `aMoveToAMachineWithALongerUptimeIsNoStep` expected no record, and now asserts the end of the boot's range.
