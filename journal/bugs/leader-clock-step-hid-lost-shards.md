# A step of the leader's clock hid lost shards

**Found by** an independent tester (model), operator's tools.

**Symptom.** A machine was removed while the leader's clock was 10 minutes slow. After the correction, a job completed on 40,000 of 60,000 edges.

**Cause.** The age of the files was compared with the difference of two readings of leaders' wall clocks. The comparison with an earlier listing had the same mistake.

**Fix.** Two kinds of evidence need no leader's clock, and either suffices:

- A loss records the time in the latest heartbeat of up to 32 hosts. A file that is older by its own host's clock existed before the loss.
- A file with the size and modification time of an earlier listing existed at that listing.

One corrected clock for the cluster, such as the median of the hosts', was rejected: it steps when a host with a wrong clock leaves.

Hosts that are silent at the loss: see [clock-step-with-stopped-workers.md](clock-step-with-stopped-workers.md).

**Cost.** Up to 32 host names and times in each registration, removal and lost-disk record.

**Tests.** `aStepOfTheLeadersClockHidesNoRemoval` and `aStepOfTheLeadersClockHidesNoVanishedShard` in `LostShardScenarioTest` failed before.
