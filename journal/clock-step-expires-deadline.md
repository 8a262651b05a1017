# A step of the leader's clock ended a job before its deadline

**Found by** an independent tester (model), operator.

**Symptom.** After a step of 3 hours, a job with `--deadline 2h` failed seconds after its submission.

**Cause.** The leader compared its wall clock with the submission's time.

**Fix.** It reads the wall clock once, when it first schedules the job, and then counts on its monotonic clock.

**Cost.** None measured.

**Open.** A new leader must count the time without a leader, and has only wall clocks for that. If its own is ahead, the deadline ends early.
The workers' clocks could outvote it, but it would have to wait for their heartbeats; that was not tried.
`DeadlineScenarioTest.aNewLeaderWhoseClockIsAheadDoesNotEndAJob` is expected to fail.

**Tests.** The other two tests of `DeadlineScenarioTest` failed before.
