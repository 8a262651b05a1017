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
`--init` or integer data would need much less were wrong. The refusal is at 130 bytes of heap, which is 104 of job
memory. A higher figure would cover the 12-worker failure, but would refuse jobs that complete.

## Message size

Refusing models whose snapshot could exceed 64 MiB would refuse jobs that complete whenever no member misses a
round, and would not cover caches. Messages between members are reliable and ordered, so the sender splits a large
payload and the receiver concatenates it.
