# A machine that joins with a fast clock makes later input fail

**Found by** an independent tester (model), clocks, on 95154dfe. It is a regression: 83cadd4 passed in the tester's one run.

**Symptom.** After a removal, a new machine started its worker with a clock 8 hours fast, which was corrected 2 s later. All nodes restarted and all machines wrote new shards. The job failed with `DATA_LOST`, naming the removed machine. An error of a year gave the same. By the code, this lasts until the removal is as old as the clock's error.

**Cause.** `LossTimeRecorder` stores a time for every loss from a host's first heartbeat. `ShardHistory.mergeTimes` never corrects it, even while it is in that host's future.

**Failed attempt, in d0055a00.** A time that is computed after the loss dates a host's files only if that host's clock has run without a step or a reboot since the loss, which its heartbeat states (see [the clock's record](restart-forgets-clock-step.md)). Any other time is an estimate. It measures the loss's age, and only while no host with an observed time answers. That host's files are compared by age.

Replacing a time that lies in its host's future was rejected: after a real backward step, it would discard the evidence against that host's older files.

**Why it was undone.** It gave [a wrong answer](correction-after-boot-hid-removal.md). A machine that wrote shards with its fast clock before the removal has the same readings, and those files can have the same times as new ones. Only a refusal of both cases avoids that.

**Test.** `LostShardScenarioTest.aMachineThatJoinsWithAFastClockRefusesNoLaterInput` is expected to fail.
