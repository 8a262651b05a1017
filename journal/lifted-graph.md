# A web graph with known ranks at any size

## Problem

The plain reference holds the graph in one process, and stops at 2^31 edges. Comparing two runs of the engine shares their bugs.
A run on 5 billion pages and 128 billion links needs an answer that each machine can compute for its own result parts.

## Construction

Take a base graph B and m copies of each vertex. For each base edge u → v, draw a shift s, and link copy c of u to copy (c + s) mod m of v.

- The shift is 0 inside a host. Between hosts it is a hash of the two hosts, so a host keeps its partners and its repeated targets, and the copies of
  different hosts are joined at random. The opposite direction has the opposite shift, so closed sets on two hosts stay small, while closed cycles
  over three or more hosts become up to m times longer. The `random` shape has one shift for each edge.
- Ids come from shuffling all copies of all hosts. Above 2^20 of them, runs of consecutive hosts are shuffled instead (about 20 hosts at full size), which bounds the table at 20 MB.
- A plain lift keeps the base's in-degrees, up to about 200,000 here. So B has one hub for every 8,192 edges, and **the m copies of a hub are merged into one page**.
  The hubs take over the links to the 16 hot pages of the [existing generator](graph-generator.md), with shares of about 1/index. Each has 2 links in B, so 2m in the lift.

## Proof

Call the copies of a base vertex v its cell, of size n(v): 1 for a hub, and m otherwise. Let N be the sum of the sizes, deg the out-degree in B, and d the damping factor.
A shift is a bijection, so each base edge u → v becomes m edges. Each vertex of u's cell is the source of m/n(u) of them, and each vertex of v's cell the target of m/n(v).
A vertex of u's cell therefore has out-degree deg(u) m/n(u), and is dangling exactly if u is.

Let y be the PageRank of B whose teleport and dangling distribution is n(v)/N. With D the sum of y over the dangling vertices,

    y(v) = d Σ(u → v) y(u)/deg(u) + (1 - d + d D) n(v)/N.

Give each vertex of v's cell the rank x = y(v)/n(v). Each copy of u → v then carries (y(u)/n(u)) / (deg(u) m/n(u)) = y(u)/(m deg(u)).
A vertex of v's cell receives m/n(v) of these, and the dangling rank is D again. The right side of its PageRank equation is

    d Σ(u → v) y(u)/(n(v) deg(u)) + (1 - d + d D)/N = y(v)/n(v).

So x satisfies the equation, whose solution is unique for d < 1. An error e(v) in y becomes n(v) errors of e(v)/n(v), so the L1 bound of y, 1e-12, holds for x.
The same calculation maps each iterate from the uniform vector: power iteration needs the same rounds on both graphs. Parallel edges count separately, as in the engine.

## Rejected without building

| Option | Why not |
|---|---|
| Ids of copy × base size + vertex | Every range of that size would have exactly the same load, and each page's copies a fixed stride. |
| A shift for each link between hosts | A host would lose its partners, and its pages would never share an external target. No crawl is like that. |
| Hubs that are dangling, or link only to hubs | The largest ranks would feed no other page. |
| Merging the copies of the hot pages themselves | Their hosts' internal links would leave the copy, and no page would have between 40,000 and 20 million in-links. |
| A bitmap of the ids | 625 MB in each report, because hashed ids are spread over all machines. |
| The count and the sum of the ids | Replacing 7 by 8 and 2001 by 2000 passes both. |

The id check sums r^vertex modulo 2^61 - 1, for a primitive root r. The expected value is a geometric series, so the merge takes no time at any size.
One missing id and one duplicate never cancel. Any other error is hidden by fewer than 2 in 10^8 primitive roots.

## Calibration

The base is the existing generator's graph at 25.6 links a page, without the pages that have no link. These figures are exact for
`--edges 128b --lift 4000`, since they follow from the base. `web` has the range of seeds 1 to 3.

| | Target | `web`, `hashed`, `url` | `sparse` | `random` |
|---|---|---|---|---|
| Pages | 5 billion | 4.999 billion | 21.4 billion | 5.000 billion |
| Links a page | 25.6 | 25.61 | 5.99 | 25.60 |
| Dangling | 15 to 25% | 19.1 to 19.4% | 67% | 19.1% |
| Links inside the base's host | 80 to 90% | 85.6 to 85.8% | 86.9% | 1% |
| Hosts; median size; largest | | 20 to 22 million; 75; 49,988 | 83 million; 74; 213,204 | |
| Tail index of host sizes (Hill, largest fifth) | Power law | 1.09 to 1.17 | 1.12 | |
| Three largest in-degrees, in millions | Hundreds | 520 to 531; 137; 82 | 466; 120; 72 | No hubs |
| Pages with over a million in-links | | 137 to 142 | 125 | 0 |

A separate program measured whole lifts. A remote pair is a distinct pair of a source's range and a target outside it: what an exchange must send.
The 64 ranges of `web` have 39,000 pages each, and so are comparable with the crawl's 8.

| Graph | Power iteration rounds to 1e-6 | Cut of 8; 64 id ranges | Remote pairs for each edge, 64 ranges | In-links of the busiest of 64 ranges, over the mean | Hottest page's share | Duplicate edges |
|---|---|---|---|---|---|---|
| cnr-2000 (24% dangling) | 65 | 18%; 41% | 3.6% | 9.0 (1.8 of 8 ranges) | 0.57% | 0 |
| `web`, 64 million edges, 2 copies, 2 seeds | 66 | 13%; 17 to 20% | 9.6 to 9.7% | 1.3 to 1.4 | 0.41% | 0.3% |
| The same, 16 copies | 66 | 13%; 15% | 9.4% | 1.3 | 0.49% | 0.4% |
| The same, 1 copy | 67 | 13%; 20% | 9.9% | 1.7 | 0.40% | 0.3% |
| `sparse`, 16 million, 4 copies | 66 | 12%; 16% | 10.7% | 1.3 | 0.43% | 0.2% |
| `random`, 16 million, 4 copies | 65 | 87%; 98% | 81% | 1.0 | | 0.01% |

The engine ran once on each of these, with 8 one-thread workers. Every lift passed the check, from TSV or Parquet.

| Graph | `rounds` | `solverRounds` | L1 distance | Reported bound |
|---|---|---|---|---|
| cnr-2000 | 30 | 46 | | |
| `web` without a lift, 8 million edges | 24 | 53 | | |
| `web`, 100 million, 4 copies | 24 | 50 | 9.9e-8 | 4.9e-7 |
| `web`, 8 million, 8 copies | 26 | 54 | 4.6e-8 | 1.6e-7 |
| `hashed` | 24 | 48 | 5.6e-8 | 2.5e-7 |
| `url`, 2 runs | 24 | 50 | 0.7 to 1.1e-7 | 2.5 to 4.3e-7 |
| `sparse` | 22 | 41 | 2.2e-7 | 8.9e-7 |
| `random` | 38 | 78 | 1.4e-7 | 2.1e-7 |

## Speed

One run each at full size, on 4 cores of a shared machine. The figures exclude the base, which takes 5 core-seconds to draw.
A minute for 4 billion edges on 32 cores allows 480 core-ns an edge.

| Output | Core-ns an edge | Bytes an edge |
|---|---|---|
| `web`, plain | 82 | 22.0 |
| `web`, zstd | 134 | 3.3 |
| `web`, gzip | 226 | 4.3 |
| `url`, zstd | 272 | 5.6 |
| `hashed`, zstd, one line at a time | 780 | 17.7 |
| `hashed`, zstd, one table at a time | 271 | 17.7 |

A shuffled line reads about ten table entries at random. I expected the processor to overlap those misses across lines, but the formatting between them
prevents it. Reading each table in its own loop gave the factor of 2.9.

`check-ranks` takes 33 core-seconds to draw and solve the base, and runs in a heap of 768 MiB. A row then takes 180 core-ns from Parquet, 380 from TSV,
and 540 from TSV in random order. That is 7 to 21 ns for each edge.

## Known unrealism and limits

- The engine needs about a fifth fewer rounds than on the crawl. The graph without a lift has the same gap, so the base's slow sets are its cause.
- No host is larger than 4% of the base. Ranges of millions of ids are therefore better balanced than those of a crawl with giant hosts.
- A hub has 8,000 out-links at full size.
- An algorithm could exploit the equal ranks. The engine must not, and a warm start or a teleport vector has no known answer.
- At full size a typical rank is 2e-10. A swap of two such ranks is within the tolerance, and passes. Ids and the edge count are checked exactly for that reason.
- A compressed file has one frame or member for each chunk of about 32,768 edges. Most users' files have a single one, so a reader that splits at frames must also be timed on those.
