# The graph generator

## Problem

A generated graph that mixes quickly makes every PageRank design look good. The generator also has to write any shard of 3 billion edges on
a small machine, including a globally shuffled copy of the same graph.

## Design

An edge is a pure function of its index. Vertices form blocks of up to 4,096 with equal edge counts, and each block uses one of 64 degree
templates, so the source is a division and a binary search. A shuffled file applies a bijection to the line number. Memory is the host table alone.

Rejected without building: rejection sampling of duplicate links, which needs a page's earlier links and so prevents random access; and a global
offset array, which takes 2 to 4 GB at 500 million vertices. Stratified draws keep a page's internal links distinct instead.

## Calibration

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

## Known unrealism

Every block has the same number of out-links, so id ranges are balanced by out-degree at a scale above 4,096 vertices. In-links are skewed.
Check balance on a real crawl too.

Speed: 100 million edges take 21 s of user CPU time; 20 million hashed and shuffled edges take 23 s.
