# A backward step of the machines' clocks hid a lost shard

**Found by** an independent tester (model), operator's tools.

**Symptom.** Three machines wrote shards, their clocks stepped back 10 minutes, and one machine was removed. PageRank completed on 4,000 of 6,000 rows.

**Cause.** The loss had each host's present time, which was before the modification time of its older files.

**Fix**, since extended by [a durable record](restart-forgets-clock-step.md). A worker's heartbeats report the highest time from which its clock has stepped back, and a loss stores that time if it is later than the present one. The leader keeps it by host, so it survives a restart of either the worker or the leader.

Counting a file with a future time as old was rejected. It fails once the clock has caught up, and it refuses files that were copied with a wrong date, however old the loss is.

**Cost.** Not measured. One field in the heartbeat. Shards that are written after the loss, before the clock has made up for the step, need `--accept-lost-shards` or a manifest: their times occurred twice.

**Limit.** The wrong answer remains if no running process knows of the step, as when it happens during a reboot, or if all hosts that stepped are down at the removal. A time on each worker's disk would need periodic writes, and would miss files written after the worker stopped; it was not built. A step of more than a day is ignored, since a clock that was briefly a year fast would otherwise refuse input for a year. In each case, one shard on a host whose clock did not step reveals the loss.

**Tests.** In `LostShardScenarioTest`, `aBackwardStepOfAllClocksHidesNoRemoval` failed before. `inputIsUsableOnceTheClocksHavePassedABackwardStep` and `aClockThatWasAYearFastRefusesNoLaterInput` guard against false refusals.
