# An accepted job waited beside an empty disk

**Found by** an independent tester (model) of dcb3decc.

**Symptom.** A worker returned with an empty disk. The three disks had 3.8, 4.1 and 53.8 MiB free, and a result of 16 MiB waited for space.

**Cause.** Repair had filled both other disks. No block has a third copy, and a new block needs space in two failure domains.

**Fix.** While a job is blocked and no surplus copy is left to select, `CopyPlanner` plans copies from the workers that lack space to the emptiest ones in other failure domains.
They are ordinary repair copies, and the [deletion of surplus copies](surplus-copies-fill-disks.md) then frees the space, so a move adds no way to lose a copy.

- A move must leave its target at least as much space as its source, and a deletion now takes the fullest holder's copy. So no block moves back, and workers that share a disk move nothing.
- The plan counts selected copies, and deleted ones that a job still maps, as free. Otherwise a source whose files are mapped would fill the target.

**Rejected, not built.** Moving only to a disk that keeps the job's whole share: the estimate counts three rounds of a graph, of which two may be stored already.

**Cost, not measured.** Two scans of the block table every 2 s while a job or a repair lacks space. Admission does not plan moves, so it still refuses a new job while only one failure domain has space.

**Tests.** `SurplusCopyScenarioTest.aBlockedJobCompletesOnceAWorkerReturnsWithAnEmptyDisk` failed before. `blocksMoveUntilTheDisksAreEvenIfTheEmptyOneIsSmall` checks for two copies after every event.

**On processes.** With three 64 MiB disks, 38 copies of 48 blocks moved within 12 s, and the moves stopped although k-means mapped every deleted file. The job completed after its one suspension, 42 s after the worker's start.
