# Cosine k-means

Three places could normalize the points:

| Option | Verdict |
|---|---|
| Import | A stored dataset would serve only one metric |
| A copy in each mapper (commit a1e9a43) | Doubles the memory of the points |
| **Each read of a row, with a cached norm** | 8 bytes a point. The [int8 search](kmeans-int8.md) reads few rows, so a job takes 6 to 8% longer than a Euclidean one. |

The exact sums need the exponent range of the normalized points before the first round. It is derived from the range of the input, which costs
about 5 bits and saves a global round. A third limb used to send every sum through `BigInteger`; now only a sum whose low limbs are not zero does.

Normalizing twice can change a bit. So `initial-centroids.npy` holds the centroids before normalization, and passing it to `--init` repeats the run.
