# Suspended jobs are listed as running

**Found by** a developer (model), from a lead of [waiting-jobs-held-running-slots.md](waiting-jobs-held-running-slots.md). It is open.

**Symptom.** In the simulator, five jobs that are suspended for memory are all `RUNNING`, although at most 4 jobs run at once. By reading, a suspension for disk space does the same. The scheduler keeps its limit; only the state misleads.

**Cause.** A job's first attempt makes it `RUNNING` until it ends, and a suspended job lets a later one start.

**Options not built.** Counting suspended jobs would let four of them block the cluster. Showing them as `QUEUED` gives clients a state that moves backward, and a suspension is known only to the current leader.

**Test.** `MemoryShortageScenarioTest.atMostFourJobsAreListedAsRunningWhileSomeAreSuspended` is expected to fail.
