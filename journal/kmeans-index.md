# The index on a round's critical path

**Problem.** `page-32` at 34266fcb took 108 s for k-means, and waited for 29% of it. In the trace, each late round ended with a slow worker's *first* two maps, about 0.7 s after all others.
Those maps built the index of the model: 0.48 core-seconds on a fast core, 1.4 s of wall time on that worker. Thieves had taken all its other slices, but a running map cannot move.
The two long samples also inflated every worker's map time for the first half of a round, and a slow worker's for all of it.

## Method

The models of a job on 2.5 million generated embeddings (seed 5, k = 50,000) were replayed on 2 to 24 slices of 4,096 rows, on a loaded Emerald Rapids host with VNNI.
Variants took turns in one JVM, in thread CPU time, and their labels were compared. Each figure is one run unless it has a range.

| Part of an index | Milliseconds, of 480 |
|---|--:|
| Projecting centroids, at 43 GFMA/s of 96 | 225 |
| Drifts, mostly reading two models from memory | 85 |
| Rotations | 50 |
| Transposing, quantizing, storing and allocating | 120 |

## Each change

| Change | Gain by itself |
|---|---|
| The projection runs in oneDNN's float32 kernel, and a rotation does three stages in a pass | 465 to 277 ms in round 2, in which nearly all centroids move |
| Unchanged centroids are copied from the previous index | 277 to 163 ms by round 19. With 2,000 points a centroid, few are unchanged. |
| The index is a task that holds no slice (`prepareModel`) | A round ends without a slow worker whose slices have all moved. That worker still builds the index, since returning bounds need its drifts. |
| A map time is the mean of 4 samples instead of 16, if whole caches move | Simulated, under `rotating`: 1.6% of a late round of `page-32`, and 3.5% of an early one |
| Without bounds, survivors of prefixes wait for the final thresholds | Round 0: 99 to 84 core-µs a point. A first version tested and stored all rows in one loop, and took 91. |
| Bounds may borrow a sixteenth of the model's memory estimate | A worker of 3 GiB had no budget for them, so every round was unpruned, with half of its heap empty |

## Wrong guesses

- That survivors dominate the maps. They are 15% of the pairs of a panel and a centroid in round 0, but 1.5% in round 1 and under 1% later. So products for single pairs were not built.
- That means would then allow shorter prefixes. Their bounds are weaker, and fail sooner:

| Prefix | 128 | 160 | 192 | 256 |
|---|--:|--:|--:|--:|
| Passes over prefixes; over whole vectors | 7.43; 1.62 | 6.60; 0.95 | 5.99; 0.57 | 5.28; 0.25 |
| Core-µs a point, 21 maps | 730 | 604 | 514 | 454 |

## What remains

The product is 56% of the maps and runs at about 350 GMAC/s of 384, so only fewer products help much. Two inexact variants bound what better tests could save.

| Trial | Outcome | Why not |
|---|---|---|
| The mean norm of a group instead of its largest | 5.04 passes against 5.28 | An exact form would scale the gain and the growth too, and lose part of that |
| No growth of thresholds | 4.51 passes | It needs a forecast of each point's threshold, or a pass for each outlier, which costs about what it saves |
| Scaling the pending maps by an overdue one | Simulated: 0 to 3% of a round | A pause of the collector would move slices |
| A minimum gain of 3% | Simulated: 0 to 3% | Slices oscillate at 4%; see [exact-round-sharding](exact-round-sharding.md) |

The renewal of bounds is unchanged. It runs on threads that would wait, so its wasted third costs CPU time but no wall time.

## On separate machines

One run of 8a872052 on 32 machines (EPYC family 25, seeding included) took 129 s, against 135 s for c7c2d788 on the same family. It also has changes to seeding, so the gain is not that of this entry alone.
`waitFraction` fell from 0.23 to 0.18, and W5's 10% is still missed. A late round's last map now ends about 0.3 s after the median worker's, and the exchange takes about 0.7 s more.
The first two rounds each end 3 to 4 s after the median: a slow worker starts its last maps of 1.6 s just before its peers are idle, and then sends dense sums.

## Small models on new JVMs

`peer` was 1.11 times as slow as 9d369297. Its warm maps were not: the difference was in the compilers (10.9 against 8.5 CPU seconds for a million points) and the collector (3.5 against 1.9).
The host was too loaded to time whole commands, which varied from 10.5 to 16.4 s for one build. So these gains are counts and CPU times.

| Change | Gain by itself |
|---|---|
| Sorting the rows clears their bounds instead of allocating new ones | 165 MB less garbage in the old generation for a million points |
| No vector accumulator is the receiver of a call after its loop | In some JVMs, `refineScores` and `centerColumns` had boxed 1.4 GB, which doubled the collections |
| Sums are split into a shard for each thread, down to 512 KiB | `waitFraction` 0.09 to 0.11, against 0.15 to 0.18, in three runs each on 16 cores |
| Small models record no renewed centroids | 0.5 to 2.7% of the maps, in three runs |

| Not adopted | Outcome |
|---|---|
| Groups of 64; 128 rows at k = 2,000 | Maps +2 to +6%; +14% |
| No second digit; no prefetch of the bounds | Maps +1%; +1 to +2% |
| Calling oneDNN's kernel without its wrapper | Maps -0.4 to -4%, for a dependency on the layout of a private structure |
| No replay of the recorded profiles | More compiler time: 15.0 against 12.9 s |
| Three threads for the kernels' warm-up; larger promotion buffers; no survivor spaces | Within the noise |

## K1

k = 262,144 x 768 on two workers of 16 GiB and two threads, with 520,000 points, seeding and 6 rounds, took 253 s at 4d80fb93. The larger worker peaked at 14,330 MiB resident.
The cluster sizes, the inertia and 1,000 sampled labels were verified, and no means. It ran once.

k = 65,536 on two workers of 4 GiB, with 200,000 points and 8 rounds, peaked at 4,041, 3,948 and 3,931 MiB in three runs at ffb688d1, whose results were not checked. That is up from [3,728](worker-memory.md).
The borrowed bounds explain about 100 MiB of it, and the rest was not isolated.

An eighth of `page-32` took 102 s without stragglers, with labels and means verified. Its workers of 3 GiB peaked at 3,149 MiB resident, of which 2,942 were anonymous.
