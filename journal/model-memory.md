# Large models in exact-round jobs

Admission counted only points, so k-means with k = 2,000 on 768 dimensions ran out of heap on small workers. A
snapshot, shard or cache above the 64 MiB message limit also failed the job.

## Memory

Single runs of 10 rounds with k = 2,000 and one thread a worker. The heap is `--worker-memory` less 48 MiB.

| Input | Workers | Out of memory at | Completes at |
|---|---|---|---|
| 40,000 x 768 | 4 | 200m, 225m | 260m, 330m, 420m |
| 40,000 x 768 | 2 | 215m | 330m |
| 40,000 x 768 | 12 | 260m | not run |
| 40,000 x 768, with `--init` | 4 | 170m, 200m, 230m | not run |
| 200,000 x 768 | 4 | not seen | 330m |
| MNIST, 784 dimensions | 4 | 160m, 200m, 240m | not run |

No run completed with 128 bytes of heap per centroid value or less, and one completed with 145. The guesses that
`--init` or integer data would need much less were wrong. The first refusal was at 130 bytes of heap, which is 104 of job
memory. A higher figure would cover the 12-worker failure, but would refuse jobs that complete.

## An upper bound

That lower bound admitted jobs that then ran out of memory. `MemoryEstimate` now counts the worst case instead: 6 models and 13
tables, with encoded tables taken as incompressible, plus the tiles. That is 346 bytes per centroid value with two limbs, and 242
with one. It is about twice what the runs above needed, so it refuses some jobs that would complete. Idle mappers could each keep other
centroids reachable; they now refer to the bounded history.

Commit 502e5f2 also added each member's share of the points and bounds. That depends on the member count, so an accepted job that restarted on
fewer workers would have failed instead of waiting. Members therefore report the model's size in their heartbeats, and the leader adds the points and other jobs. It counts
workers that are down before it refuses. Asking the leader before starting would have added a round trip to every job; the heartbeat arrives within 0.5 s.

Single runs of 10 rounds, at the smallest `--worker-memory` that the estimate admits, give or take a few MiB. All completed.

| Input | k | Workers | Memory |
|---|--:|--:|--:|
| 120,000 x 768 | 2,000 | 4 | 694m |
| 120,000 x 768 | 2,000 | 12 | 694m |
| MNIST | 2,000 | 2 | 512m |
| 300,000 x 3 | 50,000 | 3 | 277m |
| 200,000 x 128 | 2,000 | 12 | 163m |

`MemoryLimitTest` repeats this on a small case. None of these runs had faults. A job waits only for earlier or running jobs, to avoid a deadlock,
so the points of a later job that waits for its model are not counted. Workers therefore drop a job's cached partitions once it has had no attempt for 2 s.

## Message size

Refusing models whose snapshot could exceed 64 MiB would refuse jobs that complete whenever no member misses a
round, and would not cover caches. Messages between members are reliable and ordered, so the sender splits a large
payload and the receiver concatenates it.
