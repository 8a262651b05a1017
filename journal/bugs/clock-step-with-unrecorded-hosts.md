# A step of the leader's clock hid a removal from hosts without its time

**Found by** the developer (model) of [clock-step-with-stopped-workers.md](clock-step-with-stopped-workers.md), as its limit.

**Symptom.** A machine was removed while the leader's clock was 10 minutes slow. The other shards were on machines that joined later, were down, or were beyond the first 32. A job completed without the removed machine's shard.

**Cause.** For a file on a host that had no time for the loss, only the leaders' wall clocks decided.

**Fix.** Each attempt gets the age of each loss, which is compared with the age of the oldest file on any host. The age is the median over the answering hosts that have a time, and at least what the leader has measured on its monotonic clock. Hosts that join later get a time too, and replace removed ones within the limit of 32, so the age survives the replacement of every machine.

The minimum over the hosts was rejected: one slow clock on a host without shards would refuse valid input. A first version started the monotonic measurement only when a host answered, and `inputMayBeWrittenBetweenARemovalAndTheStartOfTheWorkers` caught its false refusal.

**Cost.** Not measured. One number per loss in each `StartAttempt` entry and import assignment, and a pass over the losses in each tick of the leader. While no host with a time answers a new leader, the loss counts from the election, so older input needs `--accept-lost-shards` or a manifest. A host that joins with a fast clock: see [joining-clock-redates-removal.md](joining-clock-redates-removal.md).

**Limit.** A loss that was stored without any host's time still has only the leader's.

**Tests.** In `LostShardScenarioTest`, `aStepOfTheLeadersClockHidesNoRemovalFromAHostWithoutItsTime` and `aStepOfTheLeadersClockHidesNoRemovalWhoseTimeIsOnAnAbsentHost` were expected to fail. `aSlowClockOfAHostWithoutShardsDoesNotRedateARemoval` guards against a false refusal.
