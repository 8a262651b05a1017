# String ids exhausted the heap of an iteration

- **Found by:** an independent tester (model). The checkpoint reads were found while fixing that.
- **Symptom:** `wcc` on 4 million URLs ran out of memory while it opened its units. A PageRank with ids of 2,000 bytes did so in its final snapshot.
- **Cause:** The program of `wcc` retained ids that it never used. Snapshots assumed 64 bytes an id, so a block could also exceed the limit of 1 GiB. A restart read the checkpoint blocks of all units at once, with their ids.
- **Fix:** `wcc` reads only integer ids. Snapshot blocks, and the writes and reads in progress, are limited by their real bytes.
- **Cost:** A restart has one more task for each unit.
- **Test:** `WorkerMemoryTest.componentsDoNotLoadStringIds`, `snapshotBlocksCountTheLengthOfIds`, `aRestartReadsFewCheckpointBlocksAtOnce`.
