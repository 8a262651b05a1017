# k-means pruning

An unpruned run is 31 passes of 2kd flop per point. Elkan's bound per centroid needs 5 GB a worker and
gives up the blocked kernel. The cap is 256 bytes a point at 128 dimensions.

## Method

The centroids of 30 rounds on 2 million generated points (k = 2,000, random initial rows) were
recorded. NumPy replayed each policy on 1,000 of the points. Cost is in unpruned passes, and excludes
all bookkeeping. The section "In the product" has the policies that were also built.

The first generator was too friendly: 0.6% of labels changed at round 30 from random rows, and 0.4 to
0.5% from k-means++ seeds. Fewer topics and per-topic axes left that at 0.4 to 0.5%. Weaker topics
raised it to 1.1% and 0.9%; unstructured points give 1.1%. The second-nearest centroid is now a median
2.4% farther than the nearest. The same pruning costs two thirds more on the calibrated data.

| Policy | First generator | Calibrated |
|---|--:|--:|
| A bound per centroid (does not fit) | 2.5 | 4.3 |
| Groups of 8 (250 bytes of bounds) | 4.4 | 7.5 |
| **Groups of 16, formed after the first update** | **5.3** | **8.9** |
| ... formed from the initial centroids | 5.7 | 9.6 |
| ... in index order | 7.1 | 10.1 |
| ... by cluster size | | 10.0 |
| ... by norm, then by position | | 8.7 |
| ... with drift measured from the round of each bound | 4.3 | 8.1 |
| ... with the 32 fastest centroids always computed | 5.1 | 8.7 |
| Groups of 32 | 6.6 | 10.8 |
| 8 candidates and one bound for the rest (full scans only) | | 22.4 |
| 40 candidates, likewise | | 17.6 |
| Skipping only unmoved centroids | | 31.0 |

Candidate lists fail because the single remaining bound loses the largest drift of all 2,000 centroids
in each round. Drift from each bound's own round gains 9%, but needs a round number per bound and all
past centroids. A wrong guess: drift is heavy-tailed, so computing the fastest centroids separately
looked valuable. It gains 2%.

Partial distances after PCA, with the norms of the remaining dimensions, leave this share of groups:

| Leading dimensions | 1/8 | 1/4 | 1/2 |
|---|--:|--:|--:|
| Generated points | 89% | 69% | 36% |
| MNIST, k = 192 | 9% | 8% | 8% |

On the generated points that is at best 0.68 passes a round, which group bounds match in round 2. It
would help the first two or three rounds on data like MNIST, and needs a rotated copy or a rotation per
pass.

## Finer bounds with the same blocks

The same model, from k-means++ seeds. A group is recomputed as a whole when any of its bounds fails.

| Policy | Passes | With drift from each bound's own round |
|---|--:|--:|
| One bound a group | 8.79 | 8.16 |
| ... lowered by 0.01, or by 0.02, as a coarse kernel would | 9.54, 10.41 | |
| ... excluding each point's 3 or 8 nearest candidates | 8.63, 8.49 | |
| ... weighted by each centroid's speed | 8.35 | 7.78 |
| A second bound for the four fastest centroids | 8.47 | 7.82 |
| Two levels and a bit per centroid | 8.23 | 7.56 |
| A second bound for all but the nearest centroid | 8.04 | 7.38 |
| A bound per centroid | 7.40 | 6.68 |
| Bounds for positions extrapolated by half a round | | 7.27, and 41 unblocked distances a point |

The 4.3 passes of a bound per centroid need unblocked distances. Most work renews far groups: the mean gap is 0.14, and a
group's drifts add up to several times that. Candidate lists only help near groups. Successive drifts have a cosine of 0.5 to 0.8, so measuring
from a bound's own round gains little.

## Grouping

| Features | Passes | After swapping pairs of centroids |
|---|--:|--:|
| Position after update 1 | 8.71 | 8.48 |
| ... and norm | 8.54 | 8.27 |
| ... and cluster size | 8.83 | 8.43 |
| **Extrapolated position, norm and drift after update 2** | **7.99** | 7.79 |
| Position after update 8 and all future drift (an oracle) | 7.60 | 7.48 |

The last two rows omit the bounds lost by grouping late. In the product, grouping after update 2 and a larger sample for the
origin saved 6.4% of all scores, which leaves 8.7 passes. Swaps would add serial time quadratic in k.

## In the product

Commit dd2698f has the first three behind system properties. [kmeans-packed-scores.md](kmeans-packed-scores.md) has the timing method.

| Policy | Scores | Map time |
|---|--:|--:|
| Lists of three candidates, which group bounds exclude | -0.3% | +1% |
| Skipping unmoved groups for points whose centroid did not move | 0.0%; -0.6% on 120,000 x 768 | -0.5%; 0% on MNIST |
| Partial distances on 62 or 32 principal axes, in the first two rounds | -3.8%, -0.7% | +13%; +32% on MNIST |
| Groups of 8 on AVX2, which is two changed constants and exceeds the memory cap | | -1% |

The time of partial distances includes computing the axes, for only 64,000 and 10,000 points. Even without that they cannot gain here: they
cost half a pass a round, and save a sixth.

## One-byte bounds

Floats would take 500 bytes a point. One byte, with a base and a step per point, costs 9.05 passes in the
product against the model's 8.93. Levels are rewritten only when drift has used 15% of their range, so
rounding does not accumulate in each round.

## Groups that merge every few rounds

`bin/benchmark kmeans-local-rounds --points 1000000 --seed 9 --merge-every 1,3,5`, five groups, one run:

| Merge every | CPU s | Labels that differ | Inertia |
|---|--:|--:|--:|
| 1 (exact) | 163 | 0 | |
| 3 | 316 | 28.6% | +0.07% |
| 5 | 296 | 32.2% | +0.18% |

It breaks the exactness promise and is slower too, presumably because centroids jump between the local and the
merged positions, which loosens every bound. The run is in one process, so it omits the saved reduces.

[kmeans-panel-bounds.md](kmeans-panel-bounds.md) continues with the transposed layout of the bounds.
