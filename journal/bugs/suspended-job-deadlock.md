# A suspended job deadlocked with four later ones

**Found by** an independent tester (model), recovery.

**Symptom.** After a coordinator's restart, a job that had been waiting for memory and four importing jobs all waited.

**Cause.** The new leader counted the first job as running again, so the fifth was "queued". A queued job was never asked to yield, although its import ran and held memory.

**Fix.** A queued job has no running stage: the scheduler aborts them.

**Attempts.** Three versions of a test for the whole deadlock passed on the old code: the simulator injects its memory errors into every job's tasks, which isolated the small jobs too. The test asserts the invariant instead, and the deadlock itself was rerun on real processes.

**Cost.** The fifth job repeats its stage.

**Test.** `AdmissionDeadlockScenarioTest.aJobThatAResumedJobDisplacesFromTheRunningFourReleasesItsMemory` failed before.
