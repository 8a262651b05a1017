# A rolling restart after a backward clock step hides a lost shard

**Found by** an independent tester (model), clocks, on 95154dfe.

**Symptom.** Three machines wrote shards, and their clocks stepped back an hour while the workers ran. Each machine restarted its nodes in turn, and one was then removed. PageRank completed on 4,000 of 6,000 rows.

**Cause.** `ClockStepDetector` and `WorkerSessions.preStepMillisByHost` keep the step only in memory (see [the earlier fix](backward-clock-step-hid-lost-shard.md)).

**Fix.** Open; none has been attempted. The leader receives the step and could write it to its log.

**Test.** `LostShardScenarioTest.aRollingRestartAfterABackwardStepHidesNoRemoval` is expected to fail. It passes without the restarts. It also passes if all coordinators restart before the workers, which then report the step to the new leader.
