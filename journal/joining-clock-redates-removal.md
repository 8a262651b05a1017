# A machine that joins with a fast clock makes later input fail

**Found by** an independent tester (model), clocks, on 95154dfe. It is a regression: 83cadd4 passed in the tester's one run.

**Symptom.** After a removal, a new machine started its worker with a clock 8 hours fast, which was corrected 2 s later. All nodes restarted and all machines wrote new shards. The job failed with `DATA_LOST`, naming the removed machine. An error of a year gave the same. By the code, this lasts until the removal is as old as the clock's error.

**Cause.** `LossTimeRecorder` stores a time for every loss from a host's first heartbeat. `ShardHistory.mergeTimes` never corrects it, even while it is in that host's future.

**Fix.** Open; none has been attempted.

**Test.** `LostShardScenarioTest.aMachineThatJoinsWithAFastClockRefusesNoLaterInput` is expected to fail. It passes with a correct clock.
