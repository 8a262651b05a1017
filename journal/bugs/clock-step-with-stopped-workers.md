# A step of the leader's clock hid a removal while the workers were stopped

**Found by** the developer (model) of [leader-clock-step-hid-lost-shards.md](leader-clock-step-hid-lost-shards.md), as its limit.

**Symptom.** A machine was removed while all workers were stopped and the leader's clock was 10 minutes slow. After the correction, a job completed without that machine's shard.

**Cause.** A loss had a time only on the clocks of the hosts that were sending heartbeats.

**Fix.** A loss also names the silent hosts. At a host's first heartbeat, before it can join an attempt, `LossTimeRecorder` stores the host's time minus the age of the loss. The age comes from the clock of a host that already has a time, or else from the leader's monotonic clock. Losses in old logs name no host, so an upgrade refuses no more input than before.

Storing the time of the first heartbeat itself was rejected: it would refuse input written between the removal and the start of the workers.

**Cost.** A new kind of log entry, at most one for each of the 32 hosts of a loss. If the leader changes before any worker has run, the age counts from the new term, and input written between the removal and that term needs `--accept-lost-shards` or a manifest. Without a trusted wall clock, such input cannot be told from older input.

**Limit.** Hosts without a time: see [clock-step-with-unrecorded-hosts.md](clock-step-with-unrecorded-hosts.md).

**Tests.** In `LostShardScenarioTest`, `aStepOfTheLeadersClockHidesNoRemovalWhileAllWorkersAreStopped` and `aLaterLeaderRecordsTheTimeOfARemoval` fail without the fix. `inputMayBeWrittenBetweenARemovalAndTheStartOfTheWorkers` guards against a false refusal.
