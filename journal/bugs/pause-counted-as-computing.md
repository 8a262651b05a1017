# A worker's pause counted as computing

**Found by** an independent tester (model), as a lead.

**Symptom.** The dashboard said "computed 41.4 s" of a worker that was stopped for 8.2 of 44.1 s.

**Cause.** All wall time with a pending task counted.

**Fix.** Each heartbeat accounts for the time since the previous one, so a gap of 2 s is a pause, and counts as neither computing nor waiting.

**Rejected.** Subtracting the leader's pauses: a worker that is only cut off from the leader keeps computing.

**Test.** `ActivityRecorderTest.aPauseOfTheProcessIsNeitherComputingNorWaiting` failed before.
