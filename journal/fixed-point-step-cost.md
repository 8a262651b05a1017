# The cost of a fixed-point step

## Problem

At 1f13bf8, PageRank iterated for 6.1 to 6.9 s on 100 one-core machines under `rotating`. The target was 3 s. One trace with hashed ids, and one of 615aa98 on 50 machines:

| Seconds | Before, 100 workers, warm | After, 50 workers, first night |
|---|--:|--:|
| First step, which waits for the last worker's import and lays out the streams | 0.9 | 0.66 |
| Other steps | 15 of 0.33 | 12 of 0.18 |
| Solves or the selection, beyond their steps | 0.6 | 0.14 |
| Final snapshot and commit | 0.5 | 0.49 |

The slowest worker is busy for most of a step, so a step takes three to four times the median worker's CPU time. Overlap cannot hide that. A job shortly before 615aa98 costs a worker about 0.70 s in tasks,
0.28 s in its event loop and 0.28 s in the host's network tunnels. Of the tasks, 0.22 s are local rows, 0.19 s rows of other partitions and 0.06 s the codec. With a worker that is 3x slow and
keeps its partitions, the first two terms alone give 2.9 s.

## Separate machines

50 workers, 187 million edges, `rotating`. It slows two workers, which is twice the share at 100. Cells are iterate seconds: the first night, then later ones. Rows are consecutive
clusters on the same machines, and the old build did not run on them. The last two rows have the JVM caches. Their results matched a reference, and the others were only certified.
An asterisk marks a job that moved partitions.

| Build | Crawl order | Hashed ids | Barrier: crawl order; hashed | Steps |
|---|---|---|---|---|
| [A solve in every step](fixed-point-distributed-solve.md) | 5.1; 6.9* | 5.0; 5.4 | | 13-16 |
| 455425e: prefix sums, shorter lossless versions | 4.4; 3.3, 4.3 | 4.7; 4.0, 5.1 | 4.4; 3.6 | 13-15 |
| 8fbe7d0: shards, and relays that move by sweep time | 5.4; 3.8, 4.8, 3.3 | 4.5; 4.3, 4.8, 4.7 | | 13-15 |
| Relays that move by smoothed work | 5.2; 2.9, 5.5, 3.8 | 4.7; 3.8, 4.6, 4.0 | | 14-16 |
| A second sweep wherever it is cheap | 4.1; 3.7, 2.9, 3.7 | 5.1; 4.4, 4.1, 5.9* | 4.2; 3.6 | 13-16 |
| Solvers that leave a slow column | 3.8; 3.4, 3.4, 3.3, 2.9 | 5.1; 2.9, 5.6*, 2.8, 2.8 | 3.4, 3.1; 3.3, 3.6 | 14-17 |
| **615aa98: fewer moves, forwarding along the grid** | 3.5; 3.5, 3.7 | 3.7; 4.2, 3.8, 3.2 | 3.2, 4.8, 3.9; 5.4, 3.6, 3.9 | 14-17 |

A machine vanished during the last row's second night, so its later jobs had 49 workers. That job took 7.9 s and 25 steps, and the next was refused for its missing input. A killed worker
gave 5.8 s and 22 steps. The graph with 6 edges a vertex took 6.1 s and 13 steps.

**The target is missed.** Later nights of the last two rows have a median of 3.4 s, and the barrier 3.6 s. Runs differ by more than most single changes gain, and it is not known whether the last row is really slower than the one before.

Two sets of 100 workers then ran 74dfa84 and 637f048 for two nights each. The new build took 13 or 14 steps, with 24 or 26 rounds.

| Iterate seconds, first nights; second nights | 637f048 | 74dfa84 |
|---|---|---|
| Crawl order | 8.8, 9.1; 8.4, 8.4 | 4.0, 4.5; 4.3, 4.3 |
| Hashed ids | 16.5, 16.6; 10.4, 9.9 | 3.8, 4.5; 4.5, 4.6 |

A step there takes about 250 ms. Its largest part is the slowest worker's publishing, 80 to 110 ms.

## 800 machines

The first job with 3 billion edges and hashed ids iterated for 18.0 s, in 15 steps. A step took 0.8 to 1.6 s, of which the median worker computed for 0.1. The step with the selection took 2.9 s, and one snapshot missed.

Nearly every phase had one worker whose task paused for about 200 ms. Short tasks show 113 such pauses, each on a different worker, so each worker probably paused once, for a full collection of import's garbage.
No collector log confirms that. Traces of 100 workers show few such pauses. From 256 workers on, a worker whose heap is over half full now collects it at the start of iteration, where all pauses overlap.

## Each change by itself

| Change | Own gain | Measured in |
|---|---|---|
| Lossless versions as differences of bit patterns | 85 to 54 MB a snapshot, with the shards | The harness, 60 million edges |
| Prefix sums for rows of other partitions | 1.7-2.6 to 1.0-1.2 ms for a bundle's own rows | One loaded core |
| One stream for each shard, not for each partition | Headers from 287 to 91 bytes a message. At 800 workers, an exchange has about 85 streams a worker and not 1,000. | The harness; arithmetic |
| A slow worker's relays move | That worker's relay tasks go from 30-40 ms a step to 0 | Traces |
| Storing a snapshot during its exchange | The last step went from 0.48 to 0.30 s | One trace each |
| Lower compiler thresholds for the solver | The first selection's slowest solver went from 372 to 80 ms | One trace each |

## What lost

| Trial | Result |
|---|---|
| A flat loop over remote edges, with a mark at each row's end (not committed) | 3 ns an edge on a bundle's own rows, because the edges of a long row wait for each other's stores |
| Prefix sums for local rows (0d04728) | 3.6-4.0 to 3.2-3.5 ms with windows of 16 rows, and 2.6-2.9 with 32. Rows of one window no longer see each other, and cnr-2000 took a step more. |
| Slow by sweep time (8fbe7d0) | A worker with few vertices and many remote targets looked fast. Noise moved relays back and forth, for 60 to 100 ms each time. |
| A slow worker sweeps once in a step | No further step in the harness with 2% of the workers, but one or two on machines, where more workers were slow for the whole job |
| Moving partitions in a job of 15 steps | All four jobs that did took 4.5 to 6.9 s. A move now needs two slow steps and enough remaining ones. |
| A substitute relay sends directly (8fbe7d0) | It needs links outside its column, which large clusters do not keep open. It now sends through its column and the receiver's row. |

Not waiting for a slow worker's contributions was rejected by reasoning. Stale contributions make the gathered residuals wrong, and the solve amplifies that error by up to 1 / (1 - d).
Fewer bits a value were not tried: eight already cost a step against lossless exchanges.

## The slow-worker test

`HandoverTest` slows one of nine simulated workers 4x after one second, and requires under two thirds of the barrier's time.

| Milliseconds | Tolerance | Barrier | `group-rounds=1` | Default |
|---|---|--:|--:|--:|
| 1f13bf8 | 1e-6 | 3,430 | 2,255 | 2,839 |
| 455425e | 1e-6 | 1,472 | 1,472 | 1,854 |
| 615aa98 | 1e-6 | 1,333 | 1,215 | 1,400 |
| Shortly before 615aa98 | 1e-9 | 3,001 | 1,994 | 2,147 |
| Shortly before 615aa98 | 1e-10 | 3,562 | 2,203 | 2,338 |

With the new solve, two thirds of the barrier's time at 1e-6 end before the worker slows down. Two tests replace it, each with both settings. One keeps the workload and the former limit of
2,286 ms. The other keeps the ratio, at the tolerance that best restores the barrier's length, 1e-10.
The default passes that by 2%, and would fail at 1e-9. It gained from dropping a costly sweep on unchanged inputs, and from a worker that omits its second sweep as soon as its first was slow.

`PartialPublishTest` began to drop messages at the sixth on one link, and then needed six on three others. With fewer messages a step, those were sent only by chance. It now begins to drop once all four links have six.
