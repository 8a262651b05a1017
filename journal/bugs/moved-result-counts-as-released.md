# A moved result counted as released after a restore

**Found by** an independent tester (model), of the fixes for copies and operation.

**Symptom.** The blocks of a result had moved to machines that joined after the backup. While those were starting, `job result` gave `DATA_LOST`.

**Cause.** Two holders that returned without a block counted as proof of its release, but a move leaves the same evidence.

**Fix.** No result counts as released while such machines have their 2 minutes to start.

**Limit.** A result that has moved entirely to members of the backup that are down still gives `DATA_LOST`, and a repeated command computes it again. A released result beside a dead member looks the same, and a wait would block that command until the member is removed. `aReadOfAMovedResultWaitsForMembersOfTheBackup` is expected to fail.

**Test.** `ClusterStatusScenarioTest.aReadOfAMovedResultWaitsForMachinesThatJoinedAfterTheBackup` failed before.
