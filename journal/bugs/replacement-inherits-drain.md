# A replacement machine inherited a drain

**Found by:** an independent tester (model), operator.

**Symptom.** A machine was drained, and replaced under its name with empty data directories. Its new worker was `DRAINED`, and jobs on shards were refused.

**Cause.** Registration kept `draining` although the disk id had changed. This was [deliberate](removed-worker-rejoins.md), but the documented replacement has no `cluster remove`, and even a removal ends with a new disk.

**Fix.** Another disk ends the drain. Log entries without `new_disk_ends_drain` keep their outcome.

**Cost.** One log field. A drained worker that restarts on a wiped disk gets blocks again; `cluster remove` refuses it until it is drained again.

**Test:** `MembershipScenarioTest.drainSurvivesARestartButNotANewDisk` failed before.
