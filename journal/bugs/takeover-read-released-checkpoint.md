# A takeover read a checkpoint that could be deleted

- **Found by:** independent tester (model), graph jobs, by reading. The simulator showed the read. It was not shown on a cluster.
- **Symptom:** in an attempt that began from a checkpoint, a takeover read that checkpoint's blocks. Once later commits have released them, the whole stage restarts.
- **Cause:** `PartitionStore` always loaded the attempt's first checkpoint, and then replaced its values by the copy that a later checkpoint had sent.
- **Fix:** it skips the checkpoint if it has such a copy. A holder without a copy still reads it, and restarts the stage if it is gone.
- **Cost:** none.
- **Test:** `CustomJobContractTest.takeoverDoesNotReadSupersededCheckpoint`, which failed before the fix.
