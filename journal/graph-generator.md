# The graph generator

## Problem

A generated graph that mixes quickly makes every PageRank design look good. The generator also has to write any shard of 3 billion edges on
a small machine, including a globally shuffled copy of the same graph.

## Design

An edge is a pure function of its index. Vertices form blocks of up to 4,096 with equal edge counts, and each block uses one of up to 256 degree
templates, so the source is a division and a binary search. A shuffled file applies a bijection to the line number. Memory is the host table alone.

Rejected without building: rejection sampling of duplicate links, which needs a page's earlier links and so prevents random access; and a global
offset array, which takes 2 to 4 GB at 500 million vertices. Stratified draws keep a page's internal links distinct instead.

## First calibration: short cycles only

A separate SciPy model counted the rounds to a true L1 error of 1e-6. "Block" is one Gauss-Seidel sweep per exchange on 8 id ranges.
The generated graphs had 6 million edges.

| Graph | Power iteration | Block | Dangling | Cut of 8 ranges | Hottest page's share of links | Duplicate edges |
|---|---|---|---|---|---|---|
| cnr-2000 | 65 | 41 | 24% | 18% | 0.57% | 0 |
| First version, 2 seeds | 67 | 49 to 53 | 19% | 15 to 17% | 0.75% | 0.6% |
| Final, 3 seeds | 68 | 43 to 44 | 20% | 14 to 17% | 0.75% | 0.6% |

Closed cycles decay at exactly the damping factor, so the rank that they collect sets the round count. The first version made every
cross-host cycle span the id space. They hold only 0.02% of the pages, which I expected to be too few; they cost the block method 10 more rounds
than the crawl needs. Now one pair in eight is far apart, and the probability of starting a local cycle is 0.006 instead of 0.008.
The result is slightly harder than cnr-2000 on both measures.

## Second calibration: slow modes of many shapes

The first calibration misled us. Commit 637f048 needed 16 rounds on that graph and about 40 on cnr-2000. Every slow mode that crossed
workers was a closed cycle of two pages, and they were few. We did not establish why the engine removes those so quickly; the model above
could not show it. Calibrate against the engine itself, and not only against a plain method.

Now a template holds `SlowSet`s: cycles, cliques, stars, chains and cycles with shortcuts, of 2 to 50 pages (log-uniform; cliques up to 20).
40% of them leak through one ordinary link. A cross-host set is cut into 2 or more runs of pages. Each run lives in another block that uses the
same template, so the degrees agree, and an edge is still a pure function of its index. An explicit table of sets was rejected without building:
the out-degrees are in the templates, so the table would need per-block edge offsets.

Rounds to 1e-6. The engine is 637f048 on 64 one-thread workers of one host, one run for each figure, with 20 million edges unless stated.
"Cut" is the rank in closed sets that 64 id ranges divide.

| Graph | Sets started per page | Cross-host sets | Power iteration | Engine: partial; barrier | Rank in closed sets | Cut |
|---|---|---|---|---|---|---|
| cnr-2000 | | | 65 | 43; 40 | 21.5% | 0.5% |
| Too easy | 0.0015 | 10% | 67 | 29 | 6.2% | 0.2% |
| Too easy | 0.0015 | 30% | 67 | 38 | 6.1% | 1.1% |
| No margin | 0.003 | 30% | 66 | 42 | 13.9% | 3.8% |
| **Chosen**, seed 1 | 0.003 | 50% | 66 | 46; 46 | 14.8% | 6.6% |
| Seed 2 | | | 66 | 53; 50 | 11.8% | 6.7% |
| Seed 3, 60 million edges | | | 67 | 47; 49 | 10.5% | 3.8% |
| Seed 4, `hashed` | | | not run | 50; 48 | | |
| Seed 5, `sparse` | | | 65 | 50; 51 | 12.7% | 6.1% |

Matching the crawl's 0.5% of rank in divided closed sets does not reproduce its round count, so the crawl must have other slow modes, probably
sets that leak a little. The chosen graph has about ten times the crawl's figure, in about 1% of its pages. It is therefore harder than the
crawl for a method that gathers the slow vertices on one worker. A one-process model with 8 groups of 8 id ranges, and 2 group rounds for each
exchange, needs these cross-group exchanges on seed 2: 57 plain; 49 and 41 with Anderson acceleration of depth 5 and 10; 45 and 16 with a
gathered solve of 0.2% and 2% of the vertices.

## The next night

`--night N` gives each link and each page a seeded chance of changing on each of the nights 1 to N. 1.7% of the links get a new target. 0.2% of the pages
are replaced: the old id disappears, and a new id takes over its in-links with out-links of its own. The edge count and the out-degrees stay, because
random access needs them. Slow sets keep their links.

## Known unrealism

Every block has the same number of out-links, so id ranges are balanced by out-degree at a scale above 4,096 vertices. In-links are skewed.
Check balance on a real crawl too.

Speed: 60 million edges take 5.8 s of user CPU time; 20 million hashed and shuffled edges take 9.8 s.
