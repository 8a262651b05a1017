# The k-means kernel without oneDNN

Without the library, maps used float32 and took 1.2 to 1.4 times as long as in 637f048. That kernel ran at an estimated 80% of the FMA peak, so it needed fewer
instructions, not tuning. The method is that of [kmeans-map-limits.md](kmeans-map-limits.md), with whole jobs of 50,000 to 200,000 points on Zen 4.
No ARM machine was available; the tests pass with 128-bit vectors on x86.

| Kernel, over 637f048 at 128 dimensions | AVX-512 | Limited to AVX2 |
|---|--:|--:|
| float32 | 1.30 | 1.41 |
| 16-bit digits, widened every 64 dimensions | 1.33 | 1.49 |
| ... with gathered rows (4a3c58d3) | 1.27 | 1.45 |
| Three 10-bit digits in a float64, with a fence after every second row | 1.04 | 1.45 |
| **... after every row (ea77ca92)** | 1.09, on another seed | 1.02 |

A wrong guess: that 16-bit multiplications and additions would run twice as fast, since they use different ports. They need as many instructions
as float32, and took as long.

The packed kernel is the [earlier one](kmeans-packed-scores.md) with all three digits rounded, so that it shares the rotation, the rounding and the
error bound of int8. A panel stores three digits in a word, and expands them when it is loaded. It has no second digit, which could not
reduce the rounding error of its sums.

| Input, one run each | Over 637f048 |
|---|--:|
| Unstructured; duplicates; far from the origin | 1.07; 1.02; 1.04 |
| 24; 37 dimensions, in float32 | 0.74; 0.75 |
| 64; 256; 768 dimensions | 0.73; 1.11; 0.92 |
| 768 dimensions on AVX2 | 1.05 |
| Well-separated, k = 500; topics, k = 10 | 1.01; 0.61 |
| Three dimensions times 10 | 1.59 |

So the goal of no loss is missed, by a few percent on most inputs and widely with heavy dimensions. There the likely cause is the bound, not the kernel: a panel's
bound loosens by each point's distance from the origin, and the old one by its distance from the centroid.
