# Losing a worker before the points are durable

## Problem

Iteration starts on the layout, while replication runs. A death in that period restarted the import and the iteration, and so lost up to a third of the job.

## Options

| Option | Outcome |
|---|---|
| A new attempt reuses the old one's partitions | Not built. Block ids belong to an attempt, and no round has committed yet, so the rounds would still be lost. |
| The import attempt continues, and the second holder rebuilds a lost partition under its block id | Chosen; 9055609 |

A reader tells the second holder each partition's file ranges, row range and checksum before the layout commits. So any single loss leaves one worker that knows the
partition, and the coordinator's existing choice of a new owner picks the same worker. Iteration needed no change: it finds the partition in the job cache.

- Rounds have already used the first read, so the second must be equal. A file's fingerprint samples only 12 KiB; the block's checksum covers every row.
- Owners report durable partitions, and no longer readers. The report is repeated for each placement, over a tree of the live workers.
- Two losses can remove every worker that knows a partition. The coordinator then rejects the final commit by its partition count, and the import restarts.
- A death before the layout commit still restarts, which loses a read of about 2 s.
- With shards on the dead machine's own disk, only partitions that were already sent survive. Nothing can recover the others.

## Measurements

8 local workers, 2.5 million x 128 points in shared files, k = 2,000, 15 rounds, new JVMs on a busy machine. Worker 0, the root of the import, is killed 1 s after
iteration starts. Job seconds of three alternating runs; all labels were identical.

| Commit | No fault | Killed |
|---|---|---|
| 637f048 | 21.3, 20.5, 20.5 | 24.6, 23.8, 21.9 |
| 135ef80 | 18.8, 18.0, 19.5 | 20.7, 19.7, 21.1 |

The death costs 1.7 s or 9%, while losing one of 8 workers alone can cost 14%. Replication takes only 2 s here, so a restart is cheap. **The case was not timed on separate machines**,
which have no shared storage.
