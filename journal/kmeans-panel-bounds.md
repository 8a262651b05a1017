# A bound for each centroid and 16 points

Scores were about half of a map, and two thirds on AVX2. A group's bound loses the drift of its fastest centroid, which is 2.3 times the mean
([kmeans-map-overhead.md](kmeans-map-overhead.md)). A bound for one centroid and a *panel* of 16 points needs the same memory and the same kernel, with rows and columns swapped.
The estimated gain was 15% of a map. The result is 7 to 9% at 128 dimensions, and 25% at 768 (commit 83062a4).

## Models

NumPy replayed the centroids of whole jobs (seed 77) on 4,880 consecutive points, with bounds lowered by 0.005. The cost is in unpruned passes, of which the first three are full.

| Policy | 15M points | 2M points |
|---|--:|--:|
| Row bounds | 8.40 | 8.95 |
| A bound for each point and centroid (does not fit) | 4.60 | 4.91 |
| Panels in input order | 7.51 | 8.14 |
| ... in random order | | 8.59 |
| ... sorted by label | | 7.95 |
| **... sorted by how much nearer the own centroid is than a typical one** | **7.10** | **7.69** |
| ... by bisection on that key and the position | 6.91 | 7.48 |
| ... by bisection on 500 distances | 6.82 | 7.37 |
| That order, with bounds on squared distances | 6.78 | 7.35 |
| That order, with drift from each bound's own round | 6.55 | 6.76 |
| That order, in panels of 8 (twice the memory) | 6.09 | 6.56 |
| ... with four-bit levels | 6.52 | 7.05 |

Bisection would cost an estimated pass. With one-byte levels, on 2,048 points:

| Variant | 15M points |
|---|--:|
| Minimum over squared distances, with one square root a bound | 7.37 |
| **... sorting only within 128 rows** | 7.29 |
| **... or a square root for each score** | 7.10 |

A panel's bounds also lose the largest growth of its 16 upper bounds, which costs 0.7 passes. Slack in those upper bounds recovered at most 0.04.
Starting bounds one round earlier or later costs 0.1 or 0.3 passes.

## Maps

CPU microseconds a point for map and combine, on a loaded Zen 5 host. The variants took turns in one JVM, and their sums were compared in every round.
Alternating every two slices, rather than every round, made the ratios much steadier. Compare figures only within a row.

| Mean of 3 to 5 runs | Before | After | Seed |
|---|--:|--:|--:|
| 128 dimensions, models of 15M points, two JVMs | 44.6, 40.7 | 40.9, 37.2 | 91 |
| ... on AVX2 | 63.0 | 58.3 | 91 |
| ... in 12 JVMs at once, as the median ratio and its range | 1 | 0.93 (0.84-1.03) | 91 |
| 768 dimensions, 332,000 points | 171.7 | 129.2 | 91 |
| 101 dimensions | 32.7 | 30.7 | 77 |
| Duplicates | 33.3 | 27.3 | 77 |
| Duplicates, k = 304 | 11.9 | 10.7 | 77 |
| Far from the origin | 36.2 | 33.9 | 77 |

Seed 91 was not used for tuning. By round, in the second JVM:

| Round | 0 | 1 | 2 | 3 | 4 | 6 | 10 | 15 | 20 | 29 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 3.88 | 3.50 | 3.49 | 1.77 | 2.26 | 1.60 | 1.19 | 0.89 | 0.64 | 0.54 |
| After | 3.90 | 3.52 | 3.60 | 1.56 | 1.92 | 1.44 | 0.97 | 0.73 | 0.53 | 0.48 |

In 16 s of a warm worker, scores were then 52% of the CPU time. Copying and packing rows were 12%, bounds and minima 11%, unblocked distances 6%, sums 5% and the event loop 5%.

## Why row bounds stay

| Panel bounds over row bounds | Map time |
|---|--:|
| k = 10 | 1.65 |
| 3 dimensions | 1.38 |
| 12 or 37 dimensions | 1.05 |
| Unstructured | 1.01-1.03 |

Panels read every row in every round, so they presumably lose on warm starts and well-separated clusters too; that was not timed.
The second update moves centroids by 0.19 to 0.26 of their spacing on the shapes that gain, and by 0.08 on unstructured points, so the existing threshold of 0.1 decides.
Shapes that keep row bounds measured -3 to +5%, with no consistent sign.

At k = 8,000 and 128 dimensions, panel bounds took 35% less time, but need 500 bytes a point. They are not used there.

## Whole jobs

The host's speed varied by more than the gain, so wall times show little. All results of an input were identical, and the cluster runs passed `--verify labels`.

| Seconds, in alternating pairs | Before | After |
|---|---|---|
| 3 warm workers, 2M points: iterate | 33.7, 38.1, 32.7 | 32.7, 36.5, 28.6 |
| 12 warm workers, 7.5M points: iterate | 31.9 | 33.4 |
| Two cold clusters of 4 workers at once on the same cores: CPU time of compute threads | 98.2, 110.4, 121.6 | 91.8, 98.2, 113.3 |
| `--local` on 13 vCPUs, 2M points | 15.0, 14.5, 13.8, 18.3, 16.9 | 14.7, 14.6, 12.7, 17.2, 22.5 |
| ... 333,000 x 768 | 13.8, 16.4, 15.9 | 13.3, 15.7, 13.6 |
| ... 100,000 points | 5.1, 5.0, 5.0, 5.8 | 5.1, 5.3, 4.8, 5.3 |

## Not adopted

These were variants of the prototype, and were not committed.

| Variant | Map time |
|---|--:|
| Tiles of 512 rows against 512 centroids at a time, to stay in L2 | +3%; +12% at 768 dimensions |
| Testing minima and storing levels in scalar loops | About +3% |
| One loop for square roots, minima and candidates | -1%, for a second copy of the reduction |
| Prefetching the next tile and its centroids, one row between two kernel calls | +9% |
| Tiles of 64 rows; batches of 60 centroids | Within noise |
| A level range of 0.2 or 0.5 upper bounds instead of 0.3 | -2 to +3% |

Four digits in a float64 would have an error bound of 8.6%, not the 5% first estimated. Wrapping integer multiplications hold no more digits than 16-bit lanes do.

## A shared batch failed jobs

The two searches first shared one `ScoreBatch`. The scorer reads up to five entries past the selected rows, so a centroid index that a panel search
had left there made a later row search fail its job. That needs k above the tile size, and a slice that is rebuilt on the model before the first panel
round. No test had panel bounds with more than 273 centroids; the fault check on real machines found it. Each search has its own batch since 659e1e2.
After that, 40 randomized jobs with k from 513 to 2,100 and 64 to 800 dimensions, with handovers and lost caches, matched the reference.

## On 24 workers

The `box` nightly under `rotating` took 57 s at e7301c0, against 43 s at 12f8ae8 some hours earlier, and T1 rose from 1.09 to 1.21. Unchanged
tasks, such as the model update, were also 25% slower. So the commits were alternated, with k-means as each new cluster's first job under `rotating`:

| Commit | Seconds | Map seconds a worker | `waitFraction` |
|---|---|---|---|
| 2a77784 | 63.6, 60.3, 50.9 | 49.7, 47.5, 39.0 | 0.144, 0.136, 0.152 |
| 659e1e2 | 65.5, 62.9, 49.9 | 49.3, 48.4, 39.2 | 0.164, 0.153, 0.140 |

The host explains most of the slowdown, but panel bounds gain nothing here, and a loss of a few percent is not excluded. They stay for their gain
at 768 dimensions, and on [real machines](real-machines.md), where two of three pairs were 11 to 12% faster.
