# What is left in a k-means map

On 300 one-core machines, a worker's maps took 20.1 s of wall time, and its compute thread 17.6 CPU seconds with reading and rebuilds. The goal
was 12 s. The result is about 6% less CPU time, and no design was found that could reach the goal.

## Method

The models of a job on 10 million points (128 dimensions, k = 2,000, seed 77) were replayed on up to 625,000 of them, in slices of 4,883 rows.
Variants took turns every eight slices in one JVM, each with its own class loader and copy of oneDNN. Their centroid shifts and inertia were compared.
"Zen 4" is the build machine. "Zen 5" is a one-core guest of a cluster, where the models were sent as rounded differences.

| Map, combine and update of 625,000 points on Zen 5, CPU seconds | 1f13bf84 | 5f973770 |
|---|---|---|
| A quiet guest | 11.1, 11.8, 11.3 | 10.7, 11.2, 10.7 |
| Another guest at the same time, with one round of rebuilds | 19.0, 22.5, 22.2 | 18.2, 21.6, 21.5 |

Both columns have the array in `RowTable` (below). So the host decides more than any change here did: one guest also took 8.1, 10.5 and 14.5 s for the same work within two minutes.

## Profile

A wrong premise: that rechecks were 40% of a map. That figure predates the [second digit](kmeans-int8.md).

| Part, on Zen 5 at fe1cea92 | Share |
|---|--:|
| oneDNN: 9.5 passes, and about one more for second digits | 36% |
| Candidates and their refinement | 9% |
| Sums: 3.2 moves a point, each a cache miss on 2.5 KB | 8% |
| Gathering centroids | 8% |
| Copying panels and reading bounds from memory, 13 KB a panel and round | 7% |
| Gaps | 7% |
| Testing and storing bounds | 5% |

A late panel multiplies about 220 centroids, has 40 candidates, and refines 28 of them for 12 ambiguous points. A warm worker's serial work in a
round is 2 ms for the new centroids and 2 ms for their index, so it was left alone.

## Each change

Time of map and combine. Most figures are single comparisons, and 1% is noise.

| Change | Zen 4 | Zen 5 | Kept |
|---|--:|--:|---|
| Gaps of 16 rows reduced in one tree (3dd656f6) | -2% | | Yes |
| One loop that moves a point between two sums (021707ea) | Combine -8% | Combine -13% | Yes |
| Sorting encoded columns instead of encoding twice; candidates straight from a mask (4bb63e5a) | -2.4% | Third round -20 to -27% | Yes |
| An array in front of the hash map of `RowTable` (b836f2d1; timed as a prototype in the mapper) | -1.4% | -1.1 to -2.1% | Yes |
| Testing bounds and selecting centroids in one loop (3266ff93) | 0% | -1.2 to +0.5% | Yes, it is shorter |
| Reference distances squared in vectors (5f973770) | Seeding map -33% | Last round -7 to -10% | Yes |
| Reading eight lines of the next panel before each product (3dd656f6) | +1% | | No |
| Reading eight panels in one burst (80bbc2aa) | 0% | -0.8% | No |
| Gathering by columns (021707ea) | 0%; +2% at 768 dimensions | | No |
| 60 rows a product instead of 48 (a constant) | +2% | | No |
| Float32 rechecks instead of the second digit (a constant) | -1% | +3% | No |

The reference distances gained nothing while C2 inlined their scalar sum into its caller. Prefetching failed twice, which suggests that
bandwidth limits those reads, not latency.

## Fewer products

NumPy replayed the same models on 4,864 points. The cost is in passes after the three full ones. None of these was built.

| Policy | Passes |
|---|--:|
| The product's | 6.16 |
| Input order; bands by norm, which need no labels | 6.68; 6.99 |
| Panels chosen greedily by their gaps | 5.68 |
| Panels of 16, which double the gathering; of 64 | 4.75; 8.02 |
| Half the rounding error | 5.68 |
| Growth from final thresholds; no growth, which is not exact | 6.09; 5.08 |
| Drift from each bound's own round; growth too | 5.87; 5.54 |
| ... and bounds computed at extrapolated centroids, for one horizon; for three | 5.18; 4.89 |

More points make paths smoother. Late drifts have a cosine of 0.8 with 5,000 points a cluster, and 0.95 with 33,000 (k = 300). A wrong guess: that
this would halve the products. On smoothed paths the last policy gave 4.8 against 6.0. That is 12% of all products, for a round number in every bound,
a table lookup in every test and four encodings of each model.

Ordering rows by the position of their centroids (cdfc2703, with its condition forced on) took 6% less with three heavy dimensions, 5% less at 12 dimensions and 4% more on topics.
Eight other inputs were within 3%. It was removed.

## Rebuilds

A rebuild in round 20 takes 1.0 to 1.7 s for 625,000 points, and the next map 0.25 to 0.3. Most of it is the unpruned pass. Bounds are 610 KB a
slice, and at 10 ms a MB they would cost the sender three times the map that it sheds. Two bits a bound, or only one round's selection, would cost it an
estimated 40%. So a thief should keep the same slices.

## Shapes

Whole jobs of 50,000 to 500,000 points on Zen 4 at b836f2d1, over 637f048, one warm run each. Inertia and all centroid shifts were identical.

| Input, with 128 dimensions and k = 2,000 unless stated | Time |
|---|--:|
| Unstructured; duplicates; far from the origin | 0.54; 0.50; 0.55 |
| Three dimensions times 10 | 0.77 |
| 768; 37; 12; 7; 3 dimensions | 0.43; 0.49; 0.73; 0.86; 0.89 |
| Well-separated, k = 500 | 0.68 |
| k = 10; 2 dimensions and k = 8 | 0.52; 0.66 |

At 3 dimensions, five comparisons with 1f13bf84 gave -1 to +14%, so a loss of about 5% is likely. The cause was not found.

## New JVMs

`--local` with 400,000 points on three cores took 12.2, 13.6 and 15.2 s at 84f88e50, against 19.3, 18.2 and 17.0 for 637f048, with identical files. In an earlier
profile, compute threads had 49% of the CPU time and the JIT compilers 30%. A worker's threads wait about 1.5 s for C2 to compile the vector loops, most of them
twice: first for on-stack replacement.
