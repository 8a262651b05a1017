# k-means in int8

Maps were half of the night. The goal was a third of the map time of 637f048. The result is 0.57 at 128 dimensions and 0.35 at 768.
It replaces [packed scores](kmeans-packed-scores.md), [row bounds](kmeans-pruning.md), centroid groups, the centroid history and the
scalar kernel, which 637f048 holds.

## Method

CPU microseconds a point for map and combine in 31 rounds, with 128 dimensions and k = 2,000. The models of a job on 8 million points (seed 77)
were replayed on 100,000 to 400,000 of them. The hosts were shared, and one binary took from 28 to 40 within a minute. So variants took turns
round by round in one JVM, with a class loader each, and their labels were compared. Compare only within a row. "Zen 4" is the build machine,
and "Zen 5" a one-core guest of a cluster.

## Which call

Nanoseconds for a product of m centroids and 32 points through oneDNN's public matmul primitive, from C on Zen 4:

| m | 8 | 48 | 128 | 256 | 512 |
|---|--:|--:|--:|--:|--:|
| Time | 1,795 | 2,819 | 4,937 | 8,089 | 14,519 |

That is 1.55 microseconds a call and 25 ns a row. The batch-reduce kernel under it is exported, though only under C++ names, and costs almost
nothing to call. That permits batches of 48 rows that stay in L1, and a separate product for the points' own centroids. It also has
code for plain AVX2, where the primitive falls back to a reference loop that is 60 times slower. There the self-test selects 7-bit centroids.
The price: an upgrade of oneDNN must check the names and enumerations in `OneDnn`. A test fails if the self-test does.

## Each change

| Change | Gain by itself |
|---|---|
| Cached int8 panels of 32, a 16-bit bound for each panel and centroid (25e9fd7) | 29-37 against 50, in separate JVMs on Zen 4 |
| Scalar work for each centroid moved into compress and expand loops; no gather for consecutive rows (31fa852) | 25 against 29, likewise |
| Errors from each point's residual, not the panel's largest (31fa852) | 36 float32 distances a point instead of 46; no measurable time |
| Prefetching the rows to recheck (31fa852) | Within noise |
| Sums with the Vector API, skipping limbs of zeros (31fa852) | Combine 1.0-1.8 against 1.6-2.5 |
| Rechecks without branches, prefetched bounds, rows read through a `ByteBuffer` (8a37975) | -3 to -8% on Zen 5 |
| A second int8 digit for ambiguous points (74baaf6) | 0.3 distances a point instead of 36. +3% on Zen 4, and -5 to +3% on Zen 5, with 150,000 points. |
| Gathering row by row, not column by column | -4 to +3% at 768 dimensions |

That method missed the gain of the second digit. In a real worker with 625,000 points, on a host whose L3 cache other guests share, rechecks were
40% of a map: about half of all rows and two centroids for each missed every cache. `MemorySegment.get` also made virtual calls there, since a worker
uses several segment classes and the benchmark one. With 8a37975's buffers and 74baaf6, compute threads took 17.7 s for a warm job, against 26.0 and
27.5 (two workers; the runtime changed between those builds too). Rechecks fell from 21% of the profile to 3%.

## Order of the rows

Scores computed in 31 rounds, in unpruned passes. The first three rounds are always full.

| Order within a slice of 4,883 rows | Passes |
|---|--:|
| Input | 10.27 |
| By the score of the own centroid | 10.07 |
| 8 or 24 bands of that score, then by label | 9.95, 10.02 |
| ... 8 bands, in slices of 40,000 rows | 9.47 |
| 8 bands, then input order | 9.79 |
| **4 bands, then input order** | **9.69** |

With the final error bound the choice gives 9.54. Three bands give 9.53, sorting one round earlier 9.91, slices of 1,200 rows 9.69, and
adding the own centroid's drift to the key 9.61 to 10.36. Ignoring the growth of thresholds, which is not exact, gives 8.52, so no better rule for growth can save
more than one pass. A wrong guess: that panels of one label would be far more coherent.

At 3 dimensions the new search was 1.16 times as slow as row bounds. Tiling the rows by position made it 0.78.

## Shapes

Whole jobs of 20,000 to 500,000 points on Zen 4, seed 5, over 637f048. One warm run each; labels and inertia were identical.
Rows marked * were measured before the second digit.

| Shape | Dimensions | k | Time |
|---|--:|--:|--:|
| Topics | 768 | 2,000 | 0.35 |
| Topics* | 37; 12; 7; 3 | 2,000 | 0.55; 0.82; 0.94; 0.78 |
| Topics* | 2 | 8 | 0.82 |
| Unstructured* | 128 | 2,000 | 0.56 |
| Duplicates | 128 | 10; 300* | 0.53; 0.60 |
| Far from the origin | 128 | 2,000 | 0.53 |
| Three dimensions times 10 | 128 | 2,000 | 0.66 |
| Well-separated clusters | 128 | 500 | 0.56 |
| Warm start* | 128 | 500 | 0.61 |
| Topics, both limited to AVX2 without VNNI | 128*; 67; 3 | 2,000; 301; 500 | 0.86; 0.95; 0.95 |
| Topics, with the Java kernel* | 128 | 2,000 | 1.21-1.27 |

So a machine without the library is slower than it was. Cosine takes 1.06 to 1.08 times as long as Euclidean k-means.

The rotation first flipped signs only once. For 129 or 768 dimensions it applies two overlapping Hadamard transforms, and the second partly
undid the first. A test of the interval widths found that.

## Where the time goes

A warm worker on Zen 5, as shares of its compute thread:

| Part | Share |
|---|--:|
| oneDNN | 34% |
| Gaps and candidates | 14% |
| Gathering centroids and copying panels | 12% |
| Sums, mostly cache misses | 11% |
| Testing and storing bounds | 6% |

With free overheads the 9.5 passes would take a third of the present time. A bound for each point and centroid would need 4.6 passes, but
does not fit in memory. A map on unchanged centroids multiplies under a tenth of them.

## 768 dimensions on 4 GiB

625,000 points take 1.8 GiB, and their caches 1.0 GiB with both digits or 0.55 with one. Two workers, first job of new JVMs, one run each:

| Design | Seconds |
|---|--:|
| Mapped points, both digits (b7635ee) | 245 |
| Resident points, one digit (not committed: it only raised the limit on resident points from 2/3 to 4/5) | The kernel killed a worker at 3.6 GiB |
| Mapped points, both digits, single rows loaded without read-ahead, `MinHeapFreeRatio=20` | 224 |

In the first, the heap grew until 0.4 GiB of page cache was left. Each page fault read 8 MiB around its row, so the few changed rows of a round read the whole file.
The third took under a second for a late round, but its first 62 s went to writing the blocks. Neither result was compared with a reference. The next job on the third cluster
lost a worker to the kernel's out-of-memory killer. With the [memory guard and a lower limit on resident points](point-streaming.md), two
consecutive jobs of three rounds completed, in 109 and 96 s.

## New JVMs

`--local` on 16 vCPUs of an overloaded host, with k = 2,000. The labels equalled those of 637f048.

| Input | Now | 637f048 | scikit-learn's Lloyd |
|---|---|---|---|
| 100,000 points, seconds | 4.0, 4.9, 5.3 | 5.6, 5.0, 4.6 | 6.9, 9.3, 8.5 |
| 2 million points, seconds | 22.8 | 26.9 | Stopped, since the load made it meaningless |
| ... CPU seconds of compute threads; of C2, in another run | 106; 27 | 172; 21 | |

A warm JVM needs about 70 CPU seconds for those 2 million points. The rest is presumably Vector API code that runs before C2 has compiled it.
The kernel no longer warms itself up during seeding; idle workers do that, but `--local` has none.
