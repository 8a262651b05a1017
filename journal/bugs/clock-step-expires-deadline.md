# A step of the leader's clock ended a job before its deadline

**Found by** an independent tester (model), operator.

**Symptom.** After a step of 3 hours, a job with `--deadline 2h` failed seconds after its submission.

**Cause.** The leader compared its wall clock with the submission's time.

**Fix.** It reads the wall clock once, when it first schedules the job, and then counts on its monotonic clock.

**Cost.** None measured.

**A new leader** must count the time without a leader, and has only wall clocks for that. If its own was ahead, the deadline ended early.
A job with a deadline now stores the time of its submission on up to 8 hosts. `DeadlineTracker` takes the lower median of their ages, once most of them have answered, or after 2 minutes. Until then the job's age counts from the election.
The cost is 8 host names in such a job's record, and a deadline that ends up to 2 minutes late after an election at which most of those hosts are down. Jobs of earlier releases still have only the leader's clock.

**One clock counted twice**, found by an independent tester (model), lost shards and clocks. The first version added the leader's own age to the median. On three machines with one down, the leader's clock and that of its own worker outvoted the third, and a job of under a minute missed a deadline of 30 minutes.
The leader's age now counts only if fewer than two hosts answer. With two, a slow clock on one of them extends the deadline. `theClockOfTheNewLeadersMachineCountsOnce` failed before.

**Two later finds**, by a second reader and an independent tester (models): a forward step of most hosts' clocks ended a deadline early after an election, and with all workers down an election after 45 s made a deadline of 60 s end after 110 s.
[Replicated timers](../replicated-timers.md) fixed both, and replaced the rule above except after a restart of all sampled workers.

**Tests.** In `DeadlineScenarioTest`, the two tests of steps failed before the first fix, and `aNewLeaderWhoseClockIsAheadDoesNotEndAJob` before the second.
