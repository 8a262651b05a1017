# A metadata restore reported an intact machine as lost

**Found by** an independent tester (model), core, in the fix of [restore-hid-emptied-machine](restore-hid-emptied-machine.md).

**Symptom.** One of a machine's two workers crashed, the other was wiped, and both returned. After the restore of a later backup, jobs on the machines' shards failed with `DATA_LOST`.

**Cause.** `KnownHosts` replaced a group of disks by the running members, so it forgot the crashed worker's disk. The wiped disk then stayed as a group of its own.

**Fix.** A group keeps its absent disks, up to 64.

**Cost.** One empty file for each of them, on the workers that record the host.

**Test.** `RestoredDiskLossScenarioTest.aWorkerThatWasDownWhileAnotherWasWipedShowsThatTheMachineIsIntact` failed before.

The first version of the test passed without the fix: workers record members only from an assignment, so a job must run while the worker is down.
