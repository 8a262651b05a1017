# The k-means search with only AVX2

**Problem.** At full size, k-means' compute threads took 984 core-seconds a machine on Zen 3, against 256 on Zen 5 ([the table](page-time-table.md)). The aim was 500.

## Roofline

Measured from registers on one Zen 3 core at 3.2 GHz. A **pass** is one product of a point with all 49,152 prefixes of 256 dimensions. A whole vector counts three times.

| Instructions | GMAC/s | A pass, µs |
|---|--:|--:|
| `vpmaddubsw`, `vpmaddwd`, `vpaddd`, which oneDNN emits. Two pipes multiply. | 98 | 128 |
| ... as measured inside the search, before and after | 89 | 141 |
| `vpmaddubsw`, `vpaddw`, with sums of 16 bits | 165 | 76 |
| float32 FMA | 51 | 246 |

So oneDNN is within 10% of its peak, and no blocking could make its products cheaper. The 66 GMAC/s of [the earlier entry](kmeans-large-k.md) included the gathers and the gaps.
Sums of 16 bits would need our own machine code: neither oneDNN nor the JVM emits them, and the system must be Java. They were not built. That left fewer products.

## Method

The models of whole jobs were recorded, and replayed on 1 to 8 slices of 4,160 rows through `PartitionSearch`. A job with k = 50,000 and 2,000 points a centroid does not fit one machine.
So each smaller model was extended to 49,152 centroids by copies, which have a fixed random offset and their original's norm and movement.

| Models | Points a centroid | k | Use |
|---|--:|--:|---|
| A: generated, seed 5 | 256 | 8,192 | Tuning |
| B: generated, seed 11 | 2,000 | 2,048 | Its median steps equal A's within 20%. Its gaps are smaller, as those of any smaller k. |
| C: generated, seed 77 | 130 | 8,192 | Not tuned on |
| H: mixtures of the 1,000 real Cohere rows, with noise of their covariance | 130 | 4,096 | Not tuned on |

With renewals, A costs 8.1 times its first map, and the full-size run 7.3 times. Variants took turns in one JVM, in thread CPU time, and their labels were compared in every round.
The machine was heavily loaded, and times vary by about 3% within a run and 10% between runs. Passes are deterministic. NumPy replayed A for the policies that were not built.

## Result

21 maps without renewals, in core-µs a point. One run each.

| Models | Passes before; after | Time before; after | Ratio |
|---|---|---|--:|
| A | 8.5; 4.7 | 1,600; 1,140, in separate runs | 0.71 |
| B, before the last change | 11.1; 5.9 | 2,167; 1,420 | 0.66 |
| C | 7.8; 4.3 | 1,501; 1,100 | 0.73 |
| C with renewals | 8.5; 4.6 | 1,633; 1,228 | 0.75 |
| H | 6.1; 3.2 | 1,176; 861 | 0.73 |
| H, searched by the real rows | 3.9; 2.1 | 884; 710, with the JVM's warm-up | 0.80 |
| k = 4,096, with 768; 384; 192 dimensions | | | 0.84; 0.89; 0.96 |
| k = 2,000 x 128, two pairs | Equal | 43.7, 42.4; 42.6, 41.5 | 0.98 |

On the same 32 separate machines with only AVX2, at the full-size share and 256 points a centroid, 573522aa took **464 core-seconds a machine and 168 s, against 570 and 188 s** for a15f75d7.
That is one run each, and before the sort by norm. The collector's threads rose from 1.3 to 6.0 core-seconds.
So a15f75d7 was far below its 984 there. These ratios would turn 984 into 720 to 800, and **the aim is probably missed on hosts like those of the full-size run.**

Whole commands with `--local` gave identical files. 600,000 x 768 with k = 8,192 took 177 user seconds against 213, once. 600,000 x 128 with k = 2,000 took 56.5, 59.9 and 59.1 against 57.3, 56.8 and 58.1, beside a full test run.
200,000 x 768 with k = 16,384, which converges early, gained nothing. With k = 65,536, the larger of two workers of 4 GiB peaked at 3,902 and 3,945 MiB, against 3,936 and 3,945.

## Each change

On A, in this order.

| Change | Passes | Time over the previous row |
|---|--:|--:|
| a15f75d7 | 8.2 | |
| A bound for each panel of 16 rows, as a byte above its group's level | 5.7 | 0.93 |
| Prefixes in two halves, with Cauchy-Schwarz on the trailing digits | 5.2 | 0.97 |
| Blocks of 512 rows share a tile of 512 centroids, which is read in sequence first. Whole vectors wait for full batches. | 5.2 | 0.88 |
| First thresholds from float32 distances to the labels | 4.7 | 0.89 |
| Each group sorted by norm | 4.6 | 0.96 |

The first two saved a third of the products and almost no time: a gather that mixes hits and misses took 40 to 65 ns for each miss, where a sequential read takes 17.

The float32 thresholds were the surprise. An int8 threshold is too high by its error, about 0.03 of a median gap of 0.3, and the bounds that fail most often have far smaller gaps.
They also replace more rechecks than they cost. A slice whose rows would come from the disk does without them.

A renewal now tests eight times as many bounds. Renewing in every round cost 493 µs and spared the maps 175, so it is skipped after a map with under a tenth of all scores. On C it then costs 223 against 352 before, and spares about 100.

The group's level stays a valid bound by itself. So slices move in the same format and size, also between different CPUs, and a worker without spare memory keeps the old search.
The panels' bytes take 3.5 KiB a point at k = 50,000, and only from the first half of the cache budget.
A thread's memory for blocks comes from that budget too. Adding it to the admission's estimate had refused a small job that used to fit, which `MemoryLimitTest` caught.

## What failed

| Trial | Outcome |
|---|---|
| Plain groups of 64; 32; 16 rows | 7.2; 6.1; 5.3 passes, but 0.91; 0.85; 0.92 of the time, and up to eight times the bytes in a move |
| Prefetching only the failed rows of a tile | No gain: 50 ns a row |
| Huge pages for the digits and the heap | Within the noise |
| Tiles of 256; 1,024 centroids, and blocks of 1,024 rows | 1.04; 1.00; 1.01 |
| Reducing the gaps in a tree, and listing failures in a second loop | 1.03 |
| Prefixes of 192; 320; 384 dimensions | 1.13; 1.05; 1.10 |
| Half or twice the unit of a panel's byte | The same passes |
| Whole products for small positive gaps, in NumPy | 0.5 to 3% more |
| Bisection down to panels; 2, 8 or 16 bands; bisection by the points, in NumPy | Within 2% |

A wrong guess: that only the late rounds would gain. Half of the time is still in the first five maps.

## VNNI

No such CPU was available. Its 8-bit products were emulated exactly by two 7-bit ones, which gives counts but no times.

- Float32 thresholds are on for every CPU. On A they spare 6% of the products, 15% of the gathered whole vectors and 8% of the float32 distances, their own included.
- Panel bounds are off. With emulated vectors of 16 lanes they pass their tests, and need 6.3 passes against 8.9 on C at k = 8,192.
  With a pass of 55 µs (Zen 4) or 36 µs (Zen 5), and the overheads of the next table for panels of 32, I estimate 12% or 7% less time. That is within the estimate's error.
  `-Dstagger.kmeans.panelBounds=true` turns them on, for a comparison on such a machine.

Two later runs on AMD EPYC family 25 with VNNI disagree, so the switch stays off. Both kept the inertia's bits.

| Run | With panel bounds | Without |
|---|--:|--:|
| `page` under preemption: median thread-seconds of maps and their preparation, on 22 and 200 workers of one job | 567 | 626 |
| The same machines in the night before, all without them | 618 | 621 |
| `--local`, 400,000 points, k = 8,192, on 4 cores beside a coordinator, once each and in this order: user seconds | 91.4 | 88.1 |

## What stands in the way

| Part, on C | Core-µs a point, of 1,110 |
|---|--:|
| oneDNN. 170 of it is the first map, whose seeds prune nothing. | 630 |
| Reading and gathering centroids | 150 |
| Gaps | 100 |
| Testing and storing bounds | 80 |
| Float32 distances | 35 |

A drift's bound is about seven times its typical effect, since Cauchy-Schwarz assumes that the centroid moves straight at the point. Without any growth of thresholds, which is not exact, NumPy needs only 10% less.

Not built: panel bounds for data without prefixes, and prefixes in the replay of seeding. The root has no principal axes then, and finding them would take about a third of the estimated gain of 3 s.
