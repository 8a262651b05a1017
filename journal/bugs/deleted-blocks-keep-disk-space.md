# Deleted blocks kept their disk space on an idle worker

**Found by** an independent tester (model), core.

**Symptom.** After a deletion on nearly full disks, a job that would fit was refused for minutes.

**Cause.** A block that was served to a repair or a download stays mapped until a garbage collection, which an idle worker rarely has.

**Fix.** An idle worker collects 5 s after its last deletion. A busy one does so when an attempt ends.

**Cost.** One more full collection on each idle worker after a job, not timed. A collection after every deletion would pause running jobs at each checkpoint.

**Test.** `FreeSpaceScenarioTest.anIdleWorkerReleasesItsMappingsAfterADeletion` failed before.
