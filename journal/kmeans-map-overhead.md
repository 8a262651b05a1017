# The k-means map outside its kernel

The blocked kernel was 53% of a map. Copying rows and unblocked distances were 9% each, testing minima 7% and sums 7%, mostly
waiting for one cache miss after another. The estimated gain was a quarter. The result is 8 to 10%, and nothing at 768 dimensions.

## Method

As in [kmeans-packed-scores.md](kmeans-packed-scores.md): CPU microseconds a point for 31 rounds, with all variants taking turns in one JVM, on a
heavily loaded Zen 5 host. The models of a job on 15 million points were replayed on 50,000 to 120,000 of them, in slices of 4,883 rows. Other shapes ran
whole jobs. The sums of all variants were compared in every round. Compare figures only within a row; differences under 3% are noise.

| Map and combine, mean of 3 to 5 runs | After (31a1d63) | Before (eda69d3) |
|---|--:|--:|
| 128 dimensions, k = 2,000, two JVMs | 33.0, 32.2 | 36.6, 35.0 |
| ... on AVX2 | 58.1 | 63.1 |
| 768 dimensions | 100.2 | 100.1 |
| 37 dimensions | 17.9 | 19.7 |
| 3 dimensions | 6.6 | 7.3 |
| Unstructured | 22.2 | 24.3 |
| Duplicates, k = 300 | 11.1 | 12.1 |
| Duplicates, k = 10 | 5.3 | 5.9 |
| MNIST, k = 200 | 35.0 | 38.0 |

## Each change

| Change | Effect |
|---|---|
| Prefetching centroids, one minimum for 256 columns without bounds, and no separate fill of a group's scores | Map -8 to -12% in one JVM, -5% and -6% in two later ones |
| ... of which prefetching centroids | -4 to -7% at first; none in a later comparison |
| Prefetching the sums of 16 changed rows | Combine -30% |
| Copying a tile once, and comparing candidates with that copy (256 KiB more a thread, within the old estimate) | Map -3% |
| Not adopted: prefetching pages, points, the next tile or blocks | Within noise |
| Not adopted: tiles of 256 or 1,024 rows; batches of 512 columns | Within noise |
| Not adopted: an array in front of the hash map of `RowTable` | 0.5 less of 36 |
| Not adopted: the loop over a batch inside the kernel | +7%; AVX2 +50% |
| Not adopted: a constant dimension count in the kernel | +4%; AVX2 -2% |
| Not adopted: one loop for both SIMD scorers, with a flag (commit e96fcb1) | +10%; AVX2 +2%; float32 scores 15 times as long |

The kernel's loop, written in assembly, runs at the FMA peak even with unaligned blocks. The code before and after it is 20% of the kernel's time, much of it range checks.

## Moved, stale and speculative slices

| Round 20 | Microseconds a point |
|---|--:|
| An ordinary map | 0.6-0.8 |
| With a cache that missed one round | 1.1 |
| ... four rounds | 2.2 |
| Rebuilt from the labels | 2.9-3.5 |
| The round after that rebuild | 0.4-0.5 |
| Validation, after a provisional model that was off by 5% of the drift | 0.27 |

Half of a late map is loading the rows. Validation cannot skip that: a row has 125 bounds, and one that fails forces the load.

| Attempt | Result |
|---|---|
| Testing all bounds before loading rows, in every search (commit 50e369b) | Validation took about 0.5 against 0.4; with the Vector API, 0.31 against 0.29 |
| ... and renewing bounds 12% of a drift early | 0.22. Ordinary rounds would pay for the margin, and speculation is off by default. |
| Renewing the bounds of the next 1.5, 3 or 6 rounds in idle time, on a quarter of the slices (commit d2bd506) | Took 4.4 to 5.7, and saved the maps 0.3 to 0.7 |
| Rebuilding from distances between centroids | Not built. They are about 0.6, and would have to exceed twice the upper bound of 0.78. |
| Sending two bits for each bound | Not built. At 10 ms of CPU per MB, 34 bytes a point cost the straggler half of the map that it sheds. |

Restoring a whole cache allocated new bounds, whose promotion lengthened young collections. It now reads into the mapper's own. A 64-bit CRC replaces the
SHA-256 of the centroids and the 8 KB group order.

## Fewer passes

A NumPy model on the same centroids, with bounds lowered by 0.005:

| Policy | Passes |
|---|--:|
| The product's | 8.43 |
| Drift from each bound's own round | 7.95 |
| Bounds on squared distances, with the exact change of each centroid's norm | 8.31 |
| Regrouping once more, after update 4, 6, 8, 11 or 15 | 8.48-8.59 |
| ... with four times the weight on drift | 8.68-8.80 |

A wrong guess: a group's fastest centroid moves 2.3 times as far as the mean, so regrouping by speed looked valuable.
