# An accepted job waits beside an empty disk

**Found by** an independent tester (model) of dcb3decc.

**Symptom.** A worker returned with an empty disk. The three disks had 3.8, 4.1 and 53.8 MiB free, and a result of 16 MiB waited for space.

**Cause.** Repair had filled both other disks. No block has a third copy, and a new block needs space in two failure domains.

**Open, not attempted.** The leader could copy blocks to the empty disk, after which [their surplus copies](surplus-copies-fill-disks.md) would be deleted.
`SurplusCopyScenarioTest.aBlockedJobCompletesOnceAWorkerReturnsWithAnEmptyDisk` is expected to fail.
