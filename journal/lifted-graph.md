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
- A plain lift keeps the base's in-degrees, at most 200,000 here. So B has one hub for every 8,192 edges, and **the m copies of a hub are merged into one page**.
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
