# A lost worker restarts a point import

**Partly fixed.** A loss before the layout commit still restarts it.

- **Found by:** a reviewer (model) of the design.
- **Symptom:** With shards on the machines' own disks, a loss restarted the import and the iteration at any time until the points were durable, although each shard had a second copy.
  On 32 machines at the share of `page`, that is 15 to 17 s of the job, of which the layout commit ends the first 4 to 6.
- **Cause:** Only a partition's second holder could read it again, and that worker's host rarely has the file.
- **Fix:** The second holder asks a live worker whose host has it (`PartitionRereader`).
- **Measured:** Six real workers with two copies of each shard and links of 100 Mbit/s, one killed after the layout commit: one attempt of each stage instead of two, and both results verified. The times were alike, 38 and 40 s in one run each, since the links bound them.
- **Cost:** a transfer of each such partition.
- **Tests:** `PartitionRereaderTest`, of the new class. The simulator's hosts share one file system, so only those real processes showed the failure. `PointImportLossScenarioTest` is expected to fail.

## Designs for the earlier loss, none of them built

| Design | Obstacle |
|---|---|
| Commit the durable runs as checkpoints, and skip them in the next attempt | A file can change between attempts within its fingerprint, and the dataset would then mix two versions. The times that detect this differ between the copies of a shard. An unreadable block would also discard the listing's checkpoint. |
| Continue the attempt: the root assigns the ranges that no survivor has reported | Partitions that the lost reader gave to others must leave the final report exactly if the layout lacks them, and a worker cannot tell whether the layout was committed before the loss. The placement would have to say so. |

The second is the one to try. At one unannounced loss in 160 s, as under `preemption`, a restart of a 5 s read costs about 0.1 s a night on average. It matters once a read takes longer than the interval between losses.
