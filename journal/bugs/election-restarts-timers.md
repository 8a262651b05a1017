# An election restarted waits and shifted deadlines

- **Found by:** independent testers and a second reader (models).
- **Symptom:** A job waited 2 more minutes for an absent host after each election, preempted workers did not expire, and deadlines ended early or late.
- **Cause:** The timers were only in the leader's memory.
- **Fix:** [Replicated timers](../replicated-timers.md).
- **Cost:** A log entry every 2 s while a timer runs.
- **Test:** `AbsentShardHolderScenarioTest.anElectionDoesNotExtendTheWaitForAnAbsentHost` and two tests of `DeadlineScenarioTest` were expected to fail. Five tests of `ElectionTimerScenarioTest` failed before.
