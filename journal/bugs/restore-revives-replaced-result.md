# A restore revived the first values of a recomputed result that was deleted since

- **Found by:** a developer (model), by reading. An independent tester (model) reproduced it on real processes.
- **Symptom:** a result was recomputed while its holders were down, read, and deleted. After a restore, the same job gave other ranks.
- **Cause:** the [manifest block](restore-after-recomputation.md) was freed with the result, while the workers that were down still had the replaced blocks.
- **Fix:** the record names the holders of the replaced blocks, and keeps the manifest block while one of them is down. The restored job then gives `DATA_LOST`, as documented.
- **Cost:** one small block for each recomputation stays until those workers return or are removed.
- **Remains, by reading:** the block is released when the last such worker registers, which deletes its replaced blocks after its first inventory. The cluster would have to lose that worker in between, and restore the backup before it returns.
- **Test:** `RecomputeRestoreScenarioTest.aDeletedRecomputedResultDoesNotReturnWithItsFirstValues` failed before. `.theManifestBlockHasTheCopiesAndTheLifetimeOfItsResult` now starts the holders before it deletes the job.
