# A rolling restart after a backward clock step hides a lost shard

**Found by** an independent tester (model), clocks, on 95154dfe.

**Symptom.** Three machines wrote shards, and their clocks stepped back an hour while the workers ran. Each machine restarted its nodes in turn, and one was then removed. PageRank completed on 4,000 of 6,000 rows.

**Cause.** `ClockStepDetector` and `WorkerSessions.preStepMillisByHost` kept the step only in memory (see [the earlier fix](backward-clock-step-hid-lost-shard.md)).

**Fix.** Each worker keeps the record of its own clock on its own disk (`ClockHistory`). The leader [still stores reported steps](correction-after-boot-hid-removal.md) in each loss. The invariant: a file may be older than a loss if its host's clock had shown its modification time before that loss.

- A worker stores its latest reading of the wall clock and the monotonic clock, with the boot id. Within one boot, two readings give a step exactly, even if no worker ran in between. [Each reboot](corrected-boot-hid-removal.md) counts as a step from the stored reading.
- A step stores the range of times that the clock had shown, and the worker's position in the replicated log. A loss stores its position too, so no clock decides which came first.
- The host that lists a file marks it with the position of a step whose range contains its time. This also covers hosts that are down at the loss or beyond its 32 times, and steps of more than a day.

**Rejected, not built.**

- Writing the step to the leader's log: it misses a step while the whole cluster is stopped, and a restore discards it.
- One corrected clock for each machine: a reboot with a fast clock equals downtime, so the correction would age every earlier file for good.
- Ordering a step and a loss by their ages: a second step, back to the right time, hides the loss.
- The monotonic clock without the boot id: a disk that moves to a machine with a longer uptime would look like a step of that length.

**Cost.** Not measured. Each worker creates one empty file and syncs its directory every 30 s. Files whose times a clock has shown twice count as older than every loss that the worker learned of after the step, and need `--accept-lost-shards` or a manifest. That includes files written during a stop of the worker in which both a loss and a step occurred. A machine that boots with a clock a year fast makes the preceding day of that clock ambiguous, a year later.

**Limits.** If a shard is written while the worker is stopped, and the machine then boots with a clock that is slow by less than the downtime, every reading equals that of a shorter downtime with a later write. No rule can tell them apart once the clock has caught up. The record is also gone if the data directory of the host's listing worker is replaced, unless the leader has kept the step. A range starts one day before the latest boot or step, and a worker keeps its 16 largest steps. One shard with other evidence reveals the loss in each case.

**Tests.** `aRollingRestartAfterABackwardStepHidesNoRemoval` and `aBackwardStepWhileTheWorkersAreStoppedHidesNoRemoval` in `LostShardScenarioTest` were expected to fail. `ClockHistoryTest` covers reboots. `ClockHistoryTest.findsAStepDuringARebootThatIsShorterThanTheDowntime` and `LostShardScenarioTest.aBackwardStepBeforeTheFirstReadingsHidesNoRemoval` are expected to fail.
