# From loopback to 800 workers

Virtual machines with 8 workers each, a full share of the nightly for each worker, and one run for each
figure. `docs/scaling.md` at 637f048 has the final results.

## The network

| Test with plain sockets | Received MB/s | Busy cores |
|---|--:|--:|
| 8-core machine, one peer | 15-214 | 0.4-2.1 |
| 8-core machine, 12 peers | 171-362 | 1.9-3.7 |
| 1-core machine, 7 peers | 73-115 | 1.0 |

So one link is slow and erratic, many links together are not, and bytes cost CPU.

## What 104 workers showed

| Problem | Change | Before | After |
|---|---|--:|--:|
| A worker's replicas went to the next 16 workers, which are three machines. | Consecutive replicas, and those of one machine's workers, go to different machines. | Point import 74-79 s | 19 s |
| PageRank in partial mode was slower than in barrier mode: 62 rounds against 39, with 450 reassignments on a healthy cluster. | Extrapolation, the grid, and stricter reassignment, measured together; see `fixed-point-*.md` | Iterate 6.8 s | 2.3-3.2 s |
| k-means spent 69 s a worker in map. | Kernel tuning; see `kmeans-kernel.md` | 69 s | 54 s |

Keeping replicas inside the partition group was the first design. At 800 workers a group is four machines,
so it would have had the first problem too; it was dropped without a run.

Commit 140673d made a k-means round take about 30 s at 400 workers. The first guess was JIT profile
pollution by PageRank. The cause was calls in the kernel's inner loop, removed in f421a59.

## 400 workers

These answers were not compared with a second run. PageRank took 17.3 s without stragglers (0c0902a), and
k-means 100.1 s under `rotating` (423e495).

## Each mechanism, under `rotating`

Iterate seconds at 2a18fb4, in the order of the runs. The k-means inertia was equal in all four, but only
the first two were compared by checksum.

| | Both | Barrier | Slack only | Reassignment only |
|---|--:|--:|--:|--:|
| k-means, 24 workers | 99.6 | 126.9 | 101.2 | 75.1 |
| k-means, 104 workers | 78.9 | 116.5 | 99.4 | 72.0 |
| PageRank, 24 workers | 2.1 | 2.7 | 2.4 | 2.4 |
| PageRank, 104 workers | 3.1 | 2.7 | 2.3 | 3.2 |

Reassignment alone beat the default for k-means at both sizes. The default's runs were their JVMs' first
k-means, which at 800 workers cost at least 6 s, and the one at 24 workers had slow replication. So this
does not settle the default; alternating runs are needed. The PageRank differences are within the noise.

## Remaining gaps at 800 workers

- k-means map: 48-55 s a worker, against 23 s on a quiet core. 31 unpruned passes took 112 s.
- k-means waits for a third of its time, and makes 80,000 reassignments.
- Reading 320 MB of points takes 4.0 s (10.9 s on the slowest worker) the first time and 1.7 s later.
  Iteration starts after the slowest.
- A PageRank round takes 280 ms, of which about 60 ms is compute.

## The second series

At e472eb9, 400 workers took 99 s for a first k-means and 81 s for a second. PageRank moved 123 to 257 partitions and lost to the barrier.
Those answers were not compared with a reference.

| Finding | Change | Gain |
|---|---|---|
| During replication, compute had 2 of a machine's 8 cores; later 4.3 | None | |
| C2 used half a core of 8, even in the second job | Higher thresholds for one-thread workers | Not timed alone here |
| A worker's replicas all went to workers of its own rank, and the last tasks of a round were nearly all on one rank | The rank varies | None shown: 48.6 (cold) and 36.0 s, against 35.2 and 31.7 s, on 136 workers |
| PageRank reassigned on brief lags | A longer lag | 4.4-4.6 s of iteration instead of 5.4-11.4 s, with other changes |

A stolen slice is rebuilt from its labels, which costs about 6 s a worker at every size, beside 45 s of maps.

## The third series

The full-size nightly took 92.9 s (87.4-119.6) at fceffb7 and 80.0 s (76.5-108.1) at dc7e032. The two series used different machines, and barrier
k-means also went from 137.2 to 128.5 s, so each change's share is unknown. The weak-scaling points at 104 and 400 workers (75.3 and 85.0 s at 3669d20)
and the graph with 495 million vertices (14.4 s at fceffb7) were not repeated.

The 24-worker rehearsal found that [pushes between hosts](early-replicas.md#pushes-stay-within-a-host) tripled the replication time. Runs on one
machine, and on machines with one or four workers, had not shown that.

## Panel bounds, bounded sends and the cost of moves, together

Three machines with 8 workers each, `rotating`, 90 million edges and 15 million points, seed 78. The commits alternated, each run on new JVMs.
All k-means results had equal checksums, and all ranks were within an estimated 2.3e-7 of one barrier run's.

| Seconds | 2a77784 | 38213e4 |
|---|---|---|
| k-means, whole job | 74.9, 75.0, 80.4 | 75.8, 65.8, 71.4 |
| Its import, with replication | 22.1, 26.2, 21.2 | 22.8, 24.0, 21.5 |
| PageRank iteration, the JVMs' first job | 6.3, 6.0, 8.0 | 8.8, 5.1, 9.0 |
| Later, partial | 3.36, 2.21, 2.77 | 3.36, 1.98, 2.14 |
| Barrier, as the job after that | 2.39, 2.79, 2.72 | 2.73, 2.34, 2.14 |

The partial run was the second job in the first pair, and the third in the others. The loopback throughput that bounded sends cost does not
show in replication. On cold JVMs, PageRank still moved 32 to 89 partitions.
