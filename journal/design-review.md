# Design and soundness review

A model that had written none of the code reviewed commit f899434, and then the later changes to bounds, streams, handover and recovery.
It did not read most of the id indexing in e71c219, which only the end-to-end jobs below cover.
An earlier review had not read the kernels. [code-review.md](code-review.md) has a later one, of the whole code.

## Caveats and silent defaults

Each of these gave a wrong result or lost data without an error. All are errors now.

| Input | Earlier effect |
|---|---|
| A misspelled parameter, attachment or option over HTTP | The default applied. Unknown tuning switches were already rejected. |
| `vertexList` or `input` beside `dataset` | One of the two was ignored. |
| Point files with the same columns in different orders | Coordinates were mixed. |
| `--input out/edges.tsv --output out --overwrite` | The input was deleted. |

An algorithm declares its names with `findArgumentNames`. Tracking which parameters `createJob` reads would need no declaration, but it
would reject a parameter that an existing jar reads only later or conditionally. A jar without the method is not checked.

Refusing to overwrite an output that holds any foreign file was rejected: `--overwrite` is explicit, and pipelines add their own markers.

## k-means bounds

The derivations were redone for the float32 margin, the packed float64 scorer, the direct distance interval, level quantization, drift
rounding, duplicate centroids and exact sums. No error was found.

A separate driver ran jobs through the public API against the reference, with random handovers, minimal caches and speculation. It had up
to 2,048 dimensions and 2,100 centroids, scales from 2^-130 to 2^59, and 14 shapes: among them collinear points, one-hot rows, exact
midpoints, one outlier at 1e18, columns of very different scales, and duplicate or distant initial centroids.

| Commit | Vector width | Jobs | Bit-identical |
|---|---|--:|--:|
| b659ec2, float32 kernel | 512 | 420 | 420 |
| 5621a26, packed scorer | 512, 256, 128 | 700, 280, 140 | All |
| b851df8 | 512 | 420 | 420 |
| fe4f9ab, 6ad2d28 | 512 | 420, 280 | All |

## Fixed-point jobs

The certificate's derivation holds. Real clusters ran cycles, chains, stars, 200,000 parallel edges and nearly periodic graphs against
an 80-bit reference. Damping went from 0 to 0.99, weights from 1e-150 to 1e150, and teleport values from 1e-290 to 1e290.

| Commit | Jobs | Outcome |
|---|--:|---|
| b659ec2 | 108 | All within their bound. The largest error was 0.99999 of its bound, so the bound is tight. |
| cd8966f | 54 | 52 within their bound. Two with damping 0.99 passed a 60 s deadline, at idle priority on a busy machine. |
| cd58575 | 108 | All within their bound |
| fe4f9ab | 54 | All within their bound, but one took 28,868 rounds; see below. |
| 6ad2d28 | 45 | All within their bound |

## Defects in later changes

The first two were found by reading, and the second was not reproduced.

| Introduced | Defect | Fixed |
|---|---|---|
| 0270780 | `bfs`, `sssp` and `wcc` returned 0 for each vertex of a partition without inbound entries. An empty change list skipped the fill with the identity, which is 0 only for PageRank. | 254d935 |
| 502e5f2 | The k-means memory check depended on an attempt's member count, so an accepted job could fail after an outage instead of waiting. | b5bcb7a |
| After f899434 | Quantization sustained an oscillation of PageRank on two-vertex cycles across workers, in barrier mode after a warm start. | 206108e |

Of 64 jobs of `bfs`, `sssp`, `wcc` and `pagerank --rounds` on small and tree-shaped graphs, 13 were wrong before the first fix and none after.
Another 24 were right while workers were paused at random. The completion test of the traversals cannot find such a defect: it proves that
no edge can relax, which values that are too low also satisfy. Only a comparison with a reference does.

The oscillation was isolated on a star with one such cycle, by turning off one mechanism at a time. It took 12 rounds without quantization,
161 without output extrapolation and 431 without drift extrapolation. Without sparse rounds it still stalled. Each figure is one run.

| Rounds to 1e-6 in barrier mode | f899434 | fe4f9ab | 6ad2d28 |
|---|--:|--:|--:|
| Star of 90,000 vertices | 78 | Bound of 3e-3 after 305 | 21 |
| 10,000 two-vertex cycles | 105 | 2,227 | 125 |

## Structure

| Item | Path from file to result |
|---|---|
| Edge | `EdgeReader`, `RowLoader`, `IndexedGraph`, `GraphSplitter`, `EdgeShuffle`, `PartitionBuilder`, `EdgeMatrix`, `ActivePartition`, `FrozenRound`, `ResultWriter` |
| Point | `PointReader`, `SliceReader`, `PointBlock`, `PointPartition`, `PanelSearch`, `KMeansMapper`, `AllReduce`, `ResultWriter` |

Neither path returns to an earlier stage. Edges are grouped by target and then packed again for the sweep. That second pass is the price of
a stored format that does not depend on the kernel.

| Question | Finding |
|---|---|
| Does a new algorithm touch one package? | Yes, with its line in the service file. A command of its own also touches `cli.job`. |
| Does a new format? | No, but one module. An input format needs a constant in `formats.file`, and a reader in `formats.edge` or `formats.point`. `PartitionProducer` also tests for `.parquet`, which affects only balance. |
| Duplicates | The three copies of location resolution are now one. The two vector scorers share about 40 lines, which cannot be a method because vectors would be boxed. |
| Dead code | A search by name found only `GraphMetadata.findPartition`, which is public API, and accessors for tests. |
| Files with several jobs | `ActivePartition` had full rounds, sparse rounds and snapshots. `Snapshot` is now a file of its own. |
| Vocabulary | Reassignment of slices was called lending, borrowing and stealing. It is now stealing, with thieves and victims. |

One wrong finding: a constant was reported as unused, because the search took a line that starts with `*` for a comment.
