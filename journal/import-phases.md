# The phases of a graph import

## Problem

The [collective import](graph-import-redesign.md) had `int` indexes, kept every edge on the heap and restarted after any death. A page-level worker has
512 million edges, 16 GiB and about 25 GB of disk, and a byte that it sends costs 10 ns of a core. The budget is 340 core-ns an edge.

Unless stated, figures are thread CPU time in `LocalPipeline` for 64 million edges (`--lift 4`, zstd), from the last repetition of one run, on a Xeon
with a load of 30 to 60 on 32 hardware threads. The unchanged reader varied by 30% between runs, so smaller differences mean little.

## Roofline

| Work, ns an edge | Crawl order: limit | Measured | Hashed: limit | Measured |
|---|--:|--:|--:|--:|
| Decompress and parse, by the existing reader | 30 | 37 | 65 | 65 |
| `parse` without the reader: one pass | 2 | 9 | 3 | 11 |
| `route`: a copy; a scatter | 0.5 | 2 | 10 | 45 |
| `sample`: a lookup and a scatter | | | 15 | 55 |
| Eight label phases, on 0.24 links an edge | | | 15 | 44 |
| `move` | | | 5 | 12 |
| `collect`, `index`, `resolve`: a lookup, and a sort of 0.15 ids an edge | 8 | 35 | 10 | 43 |
| `build`: a counting sort | 4 | 29 | 4 | 30 |
| **CPU** | 45 | **111** | 127 | **305** |
| Bytes written as pieces | 2.2 | 7.7 | 23 | 62 |
| Bytes exchanged, from the pieces' sizes | 0.3 | 0.3 to 0.5 | 23 | 31 to 33 |

The limits of the phases are estimates, at about 1 ns for a pass and 5 for a cache miss. The profile is flat: no loop of these phases has over 6%.
Before the changes below, URL ids took 486 ns, of which the reader had 184, and 24 bytes.

So crawl order meets the budget. Hashed ids do not on a network: their 32 bytes cost as much again as their CPU.

## Decisions

| Subject | Chosen | Rejected without building |
|---|---|---|
| Runs | Pages in input order, and a `route` phase on the same worker. A page inside one range is only copied, for 1 to 2 ns. | Sorted runs need reads by key at the holder. A sample of the splits' heads is biased for one large sorted file. |
| Two id types | A string is interned in each task, and all algorithms work on `long` handles. | Two copies of every phase |
| Ranges | Equal memory. A long edge also counts at its target, and a hub once. | Sources alone put all targets of a bipartite graph in one range. |
| The cut | Slices of 1/32 of a unit with counted received rows, so units do not depend on ranges. The largest unit has 1.07 to 1.17 times the mean work, and 1.22 with hashed ids in 128 small units. | A range as a unit has the sample's error of 14%, and no received rows. |
| Hashed ids | Cluster on raw ids, move, and only then resolve 0.15 distinct targets an edge | Indexing first costs a request and an answer for each edge, 8 bytes, and saves 3 in the move. |
| Unsampled dangling vertices | They stay in their id range. | Giving them to a requester takes two more exchanges. |

A dense `long` index is the range's first index plus an `int`. `LargeIndexesTest` pads empty ranges to run all phases above 2^32.

## Each change by itself

| Change | Measured |
|---|---|
| Partition runs by a scatter instead of a sort and gathers | `route` 111 to 85 |
| Tasks of 16 MB, or the square root of the total times 64 KB, instead of 8 a thread | On real workers with hashed ids, the collector's time fell from 145 to 67. Compute time did not change. |
| `build` reads the collected targets, so `resolve` reads no edge | `resolve` 13 to 3, and 1.5 bytes fewer |
| Flat loops for pages with one edge in each run | `route` 70 to 45, `sample` 61 to 55 |
| Lookups find ids in their first slot without a branch; no ranks; no pass for the row estimate | `collect` 30 to 26 in crawl order, and 46 to 31 hashed |
| Far edges sorted as one word; near sources scattered as int16 | `build` 33 to 29 in crawl order, and 48 to 30 hashed |
| `parse` routes uniform hashes itself, since their splitters need no sample. If the sample contradicts them, `route` runs as usual. | One phase fewer, 45 bytes of pieces instead of 62, and `parse` with `route` 167 to 156. The other figures on this page precede it. |

The third to sixth were timed together against their parent, each by its own phase. A piece costs these phases about 250 ns.

## Clustering

The schedule is [`ioMb`](graph-partitioner.md#merge-early-then-refine), with one class for links at both levels. Far rows an edge in 64 units, one run each:

| Graph | Id order | Hashed and clustered |
|---|--:|--:|
| `web`, 128 million edges, 8 copies, a seed not used for tuning, 512 ranges | 0.093 | 0.098 |
| `sparse`, 64 million | 0.109 | 0.219 |
| cnr-2000 | 0.033 | 0.053 |
| `random`, 32 million, where `auto` returns to the id order | 0.81 | |

| Variant, from clusters of at most 32 edges | `hashed`, 24 million | `sparse`, 12 million | cnr-2000 |
|---|--:|--:|--:|
| None | 0.114 | 0.249 | 0.053 |
| **128 edges a cluster** | 0.109 | 0.235 | 0.053 |
| 5 merge rounds instead of 3 | 0.109 | 0.207 | 0.052 |
| 6 reports a vertex instead of 3 | 0.112 | 0.229 | 0.053 |
| 5 sampled edges a source instead of 7.5 | 0.136 | 0.358 | 0.062 |
| 10 | 0.112 | 0.191 | 0.049 |

More rounds and samples were not taken, because a round costs 0.3 s on 50 machines, and the limit of 0.3 rows holds. A warm start's order gave 4% more far rows
than clustering, and saved only 2% of the import on loopback: both move every edge twice.

## Against the release

| Import on real processes, warm | The release | These phases |
|---|--:|--:|
| Crawl order, 4 one-core workers on loopback, core-ns an edge | 103, 109 | 175, 201 |
| Hashed | 357, 390 | 536, 565 |
| `--local` with 80,000 edges, seconds, 9 alternating runs | 0.41 (0.29-0.48) | 0.48 (0.41-0.59) |
| Hashed, 3.75 million edges on each of 50 machines under `rotating`, seconds | About 7, on 100 machines | 10.8 to 13.8 |

The first two rows were not alternated, and precede later work on the runtime. A whole PageRank on those four workers took 11.9 s hashed and 7.3 s in crawl order.

**A graph that fits in memory is imported more slowly than before.** Every phase encodes its output, and raw ids are larger than indexes. In one run on 50 machines, `route` took 2.0 s for
0.15 s of median work, and the eight label phases 2.9 s for 0.35 s.

## Wrong guesses and failures

- **One link from each range to a target is enough.** A vertex's three reports to its cluster shared that link. With 1,024 links a target instead of 128, `sparse` fell from 0.34 to 0.26.
- **Edges inside clusters show locality.** One label floods a small random graph. The test now subtracts the chance that two vertices share a cluster.
- **A reader's batches are deterministic.** Only its rows are promised. Pages that ended with a batch could have given a retried task other segments.
- **Large tasks are efficient.** Their arrays outlive the young generation.
- **The out-degree limit fits.** A weighted vertex just below it exhausted a 512 MiB worker in `collect`, then in `move`, then in `build`. Each now releases or splits its arrays.
  With 5.9 million distinct URLs as targets it still does, and the job is refused.

## Left to try

- Take the key splitters from `relabel`, so that `last-vote` can also move.
- Index a dense interval of ids directly in `collect`: about 7 ns.
- Place unsampled dangling vertices with a requester, for sparse graphs.
