# Surplus copies took the disk space of accepted jobs

- **Found by:** independent tester (model), core.
- **Symptom:** an accepted k-means waited forever with "the disks are full". In one case a worker had restarted, and 30 of 48 input blocks kept three copies. In the other there was no fault: a later job's result got its third copy.
- **Cause:** admission counts two copies of each block, and nothing deleted a further one.
- **Fix:** only while a job cannot write a block or [a repair lacks space](third-copies-block-repair.md), `SurplusCopyPolicy` selects surplus copies on the workers that lack space, and results get no third copy.
  - The leader first commits the copy as unreadable, so no drain or completion counts it. Its worker stays a holder, and repair recovers the copy if it is needed after all.
  - `SurplusCopyDeleter` deletes it after holders in two failure domains have read theirs from disk for this deletion. A worker confirms no copy that it is about to delete, so requests of deposed leaders and delayed messages also leave two.
  - A copy request, a registration, a restart or 30 s cancel a pending deletion. Blocks that are retained after a rollback are exempt.
  - A job that stays blocked is suspended if it maps a deleted copy.
- **Failed attempts:** deletion alone passed in the simulator, but freed no space on real workers: the job maps its local replicas. Garbage collection after the deletion left 15 deleted files mapped on each of two workers. Hence the suspension.
- **Cost, not measured:** three control messages, and no new stored format. Each deletion reads two copies, and causes at most one full garbage collection a second. A deleted copy's id stays in its worker's heartbeats until the block is garbage or the worker restarts. A job that maps deleted copies waits 35 s and returns to its checkpoint.
- **Test:** `SurplusCopyScenarioTest`. With the policy off, its first three tests failed. `conflictingRequestsLeaveTwoCopies` and `aCopyStaysIfARemainingOneIsSilentlyDamaged` failed with their guards removed.
- **Later fixes:** [admission](admission-counts-surplus-copies.md), [an empty disk](replaced-disk-leaves-job-blocked.md), [needless suspensions](suspension-repeats-rounds.md) and [a restore after a deletion](../restore-after-deletion-fails-job.md).
