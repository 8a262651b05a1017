# Choosing the partitioner

## Problem

With hashed ids, id ranges cut 87% of the edges on 8 workers, against 15% in host order, and iteration sends four
times the bytes.

## Candidates

Commit 468daca holds all five. Streaming is linear deterministic greedy (LDG) on the sampled neighbors, with 8
exchanges a pass. The input has 20 million edges with hashed ids, on 8 pinned, warm workers. Times are the median and
range of three alternating runs on a heavily loaded machine. The limited network is one token bucket of 3,200 Mbit/s
for all 8 workers, which only approximates 400 Mbit/s for each.

| Order | Cut | Import MB | Iterate MB | Total s, loopback | Total s, limited |
|---|--:|--:|--:|---|---|
| Hash | 0.874 | 251 | 764 | 3.93 (3.15-4.23) | 4.83 (4.72-5.15) |
| Id range | 0.874 | 223 | 634 | 3.27 (3.02-3.60) | 6.11 (5.21-7.38) |
| LDG, 1 pass | 0.752 | 343 | 450 | 3.21 (3.09-3.41) | 6.81 (4.65-7.86) |
| LDG, 3 passes | 0.330 | 396 | 224 | 2.75 (2.50-3.16) | 6.75 (3.60-7.75) |
| Label propagation | 0.161 | 337 | 144 | 2.21 (2.01-2.67) | 3.89 (2.70-6.72) |

Label propagation has the best cut and the best medians, although the time ranges overlap. On a quiet machine with 24
workers and 100 million edges, it took 7.5 s and 6.3 s, and id ranges 16.7 s (one run).

## On separate machines

The hash and LDG orders of 468daca were applied to 2766ab1 and timed again, with 30 million edges of a new seed on 8
warm workers. "400 Mbit/s" is eight one-core virtual machines, each capped at that rate in both directions; "loopback"
is one machine with 8 cores. Both had AMD EPYC (family 26) processors on shared hosts. Each cell is the median of three
alternating runs, and the cut, bytes and rounds are those of the limited network. Each job certified its own error
bound; none was compared with the reference.

| Ids | Order | Cut | Import MB | Iterate MB | Rounds | Total s, loopback | Total s, 400 Mbit/s |
|---|---|--:|--:|--:|--:|---|---|
| Hashed | Hash | 0.874 | 379 | 731 | 90 | 5.41 (5.23-5.65) | 12.69 (12.58-15.17) |
| | Id range | 0.874 | 338 | 694 | 78 | 4.80 (4.38-5.69) | 10.84 (10.43-13.53) |
| | LDG, 3 passes | 0.297 | 600 | 295 | 66 | 4.28 (4.04-5.59) | 9.96 (8.90-10.45) |
| | **Label propagation** | 0.134 | 510 | 75 | 42 | 3.00 (2.89-3.27) | 6.39 (6.23-6.51) |
| Host order | **Id range** | 0.133 | 64 | 64 | 25 | 1.41 (1.33-1.72) | 2.68 (2.24-2.71) |
| | LDG, 3 passes | 0.463 | 211 | 210 | 66 | 2.79 (2.79-3.69) | 6.00 (5.72-7.50) |
| | Label propagation | 0.155 | 189 | 85 | 54 | 2.25 (2.18-2.88) | 4.52 (4.32-4.77) |

The bold rows are what `auto` chooses. They win on both networks, and their ranges overlap no other row's.

Label propagation matches the cut of host order, but needs about twice its rounds, also when it reorders a graph that
was in host order. So the order inside a host matters to Gauss-Seidel. The degree order is not the cause: on 20 million
hashed edges, the busiest vertices first took 37-48 rounds, last 38-62, and unsorted 48-52.

## Tuning label propagation

A one-process model gave the cut on 24 parts over that of the original order. "Planted" graphs have uniformly random
links inside each host and Zipf targets outside it, with 20 or 6 edges a vertex. Unless stated, a row has 12 sampled
neighbors, 6 rounds, hubs that abstain for 3 rounds, and 2 merge levels.

| Variant | web | sparse | cnr-2000 | planted 20 | planted 6 |
|---|--:|--:|--:|--:|--:|
| Ties by a new hash each round | 1.18 | 1.58 | 0.90 | 1.71 | 2.23 |
| The same, hubs always vote | 1.48 | 1.34 | 0.99 | 3.30 | 2.32 |
| Ties by a fixed hash | 1.18 | 1.38 | 0.91 | 1.31 | 2.06 |
| Ties by degree class | 1.04 | 0.97 | 0.88 | 1.51 | 1.58 |
| The same, no merging | 1.20 | 1.75 | 1.29 | 1.98 | 2.40 |
| Degree class, 8 + sqrt(degree) neighbors | 1.02 | 0.91 | 0.94 | 1.40 | 1.56 |
| The same, 9 rounds | 1.02 | 0.94 | 1.05 | 1.27 | 1.02 |
| The same, 6 rounds, hubs above 10x the mean degree instead of 50x | 1.06 | 1.04 | 0.89 | 0.98 | 1.62 |

- Wrong guess: a new hash each round was meant to prevent giant clusters. It converged more slowly, and with voting
  hubs one label took 57% of a planted graph.
- Sparse graphs need more rounds, so rounds continue until 64% of the sampled edges are inside clusters.
- A third merge level gained little once ties went by degree.
- Sorting each cluster by degree gave iteration times of 0.95 and 0.99 s against 1.10 and 1.25 s, which is weak evidence.

## Stopping early

The share of sampled edges inside clusters at the start of rounds 3 and 4 was 0.07 and 0.08 on a random graph, 0.16
and 0.18 on a sparse random graph, and at least 0.20 and 0.31 on graphs with hosts. One fixed threshold separates
these poorly, so it grows by 0.048 a round. On the random graph, the failed search costs about 0.5 s of import:
1.18 s (0.99-1.18) against 0.69 s (0.67-0.74) with `partitioner=range`.

## Result

On a seed that was not used for tuning, with 100 million edges and 24 workers, host order cuts 0.206 of the edges.
Hashed ids gave 0.206 on real workers and 0.219 on simulated ones: at most 1.06 times as much.

With `--local` on 16 cores, that graph took 5.53 s (5.45-5.93) in host order and 10.63 s (10.62-10.93) hashed, of
which import was 2.38 s and 6.85 s. Each is three verified runs of `bin/benchmark --workload peer --points 0`.

## Fewer rounds and votes

Clustering was over half of a hashed import on separate machines. This is the cut on 24 simulated workers, one run each, with hashed ids and shuffled
lines: 30 million web edges, 6 million sparse edges, and cnr-2000. The cut of cnr-2000 shows no trend.

| Sampled neighbors | Rounds | Merging | web | sparse | cnr-2000 |
|---|---|---|--:|--:|--:|
| 8 + sqrt(degree) | until 64% agree: 5 or 6 | 2 levels, 2 pointer jumps, 65,536 votes a cluster | 0.210 | 0.217 | 0.334 |
| 4 + 0.5 sqrt(degree) | 7 to 9 | the same | 0.239 | 0.243 | 0.270 |
| 2 + 0.75 sqrt(degree) | 7 to 10 | | 0.258 | 0.276 | 0.302 |
| 3 + 0.3 sqrt(degree) | 7 to 10 | | 0.400 | 0.323 | 0.307 |
| 4 + 0.5 sqrt(degree) | 4 | | 0.337 | 0.275 | 0.287 |
| 8 + 0.4 sqrt(degree) | 4 | | 0.268 | 0.222 | 0.266 |
| 8 + sqrt(degree) | 3 | | 0.248 | 0.229 | 0.253 |
| | 4 | | 0.224 | 0.215 | 0.268 |
| | 4 | 512 votes | 0.217 | 0.209 | 0.272 |
| | 4 | 1 jump, 2,048 votes | 0.228 | 0.222 | 0.304 |
| | 4 | 1 level, 2,048 votes | 0.231 | 0.215 | 0.319 |

Wrong guess: that a smaller sample would save time. It needs more rounds for a worse cut. Since 6ef1ddb there are 4 rounds on the full sample, and 2
levels with 1 jump and 512 votes. On 12 million edges of another seed, that cuts 0.229 on 24 workers and 0.504 on 600, against 0.217 and 0.436 in crawl order.

Clustering still pays with iteration in partition groups. At 03ac3c5, on 39 warm one-core machines under `rotating` with 146 million hashed edges, three
alternating, verified runs of each gave:

| Order | Command s | Import s | Iterate s | Cross-group exchanges | Bytes an edge |
|---|---|---|---|--:|--:|
| Clusters | 17.2 (16.5-17.8) | 9.5 (9.4-9.6) | 5.1 (4.1-5.4) | 17-18 | 28 |
| Id ranges | 30.7 (26.8-35.5) | 6.3 (5.9-6.9) | 22.1 (18.5-26.2) | 37 | 51-57 |

The cluster's first two jobs, both with clusters, took 42.9 and 23.6 s.

## Merge early, then refine

Since 1fee7dbc, [a vertex's owner has its out-edges](graph-import-redesign.md). A one-process model compared schedules on a sample of about 7 out-edges a vertex.
`i` sends labels to the targets, which vote; `o` sends them back to the sources; `b` does both at once; a capital letter sends without a vote. `M` runs three
rounds of label propagation on the graph of clusters, and a schedule without `M` ends with it. Unless stated, a vertex starts with the largest random label
among itself and all its targets. The table has the cut on 24 or 25 workers, one run each.

| Schedule | Labels sent a vertex (web) | web 30M | sparse 5M | cnr-2000 |
|---|--:|--:|--:|--:|
| Crawl order | | 0.198 | 0.166 | 0.336 |
| `iO` | 13 | 0.358 | 0.373 | 0.313 |
| `ioiO` | 19 | 0.271 | 0.252 | 0.288 |
| `ioioiO` | 22 | 0.258 | 0.227 | 0.278 |
| `ioiO`, sampling the targets with the largest labels, and assigning dangling vertices last | 13 | 0.297 | 0.296 | 0.293 |
| `ioMo` | 19 | 0.262 | 0.298 | 0.412 |
| **`ioMb`** | 25 | 0.224 | 0.210 | 0.402 |
| `ioMio` | 25 | 0.220 | 0.201 | 0.384 |
| `ioMio`, 4 edges a vertex | 15 | 0.246 | 0.258 | 0.371 |
| `ioMio`, one round in `M` | 25 | 0.373 | 0.388 | 0.435 |
| `ioioMio` | 33 | 0.206 | 0.209 | 0.294 |

- One round after the merge gains more than two before it.
- The min-hash start matters on a planted graph: 0.27, against 0.64 from each vertex's own label with one more exchange. Preferring popular targets in it made a smaller
  planted graph worse: 0.80 against 0.56.
- Hubs are a trade-off. When they vote, cnr-2000 improves from 0.384 to 0.298, and the planted graph worsens from 0.218 to 0.317. The product drops edges into targets that
  are frequent in a thread's own sample, which also protects their owners. Raising the smallest such count from 32 to 256 gave cnr-2000 a quarter more remote targets.
- Ordering a site by the labels of the first merge round, instead of the small clusters, gave it a tenth more.

| The product's cut; remote targets an edge | Before | After |
|---|---|---|
| 375 million hashed edges on 100 machines (different seeds) | 0.295; 0.251 | 0.284; 0.224 |
| 20 million on 48 simulated workers | 0.255; 0.220 | 0.275-0.282; 0.222 |
| Hashed cnr-2000 on 24 | 0.294; 0.060 | 0.402; 0.074 |

So the real crawl is partitioned worse than before; its effect on time was not measured. The early stop on graphs without locality is gone, because the short search
ends before it could tell.
