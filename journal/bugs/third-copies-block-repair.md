# Third copies kept repair from restoring a second copy

- **Found by:** independent tester (model), surplus copies.
- **Symptom:** four disks held datasets and results, no job ran, and one machine was lost. After 90 s, 12 blocks had one copy and 14 had three, although two copies of everything fitted.
- **Cause:** only a blocked job started `SurplusCopyPolicy`. A repair that found no space freed none.
- **Fix:** each scan of `RepairScheduler` sums the under-replicated blocks that have a source and possible targets, all of which lack space. The policy frees that much on each worker, and results get no third copy meanwhile. The deletion protocol is unchanged.
- **Cost, not measured:** with full disks, even a worker's restart can reduce results to two copies until there is space again. Workers that are no target of the repair may delete copies too. Such a deletion is a further trigger of [the failure after a restore](../restore-after-deletion-fails-job.md).
- **Limit:** a deleted copy keeps its space while a running job maps it, and repair suspends no job.
- **Test:** `RepairShortageScenarioTest.thirdCopiesYieldTheirSpaceToSecondCopies`. Without the fix, 4 blocks stayed under-replicated.
