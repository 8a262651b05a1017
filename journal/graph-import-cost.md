# What a graph import costs

## Problem

Import was half of PageRank's time, at about 11% of an estimated roofline of 20 ns an edge. Unless a section says otherwise, the figures
come from four cores of a heavily loaded AMD EPYC (family 26), where equal runs differ by 20% or more. Byte counts are exact.

`perf` showed that the loops themselves are the smaller part of a first job. CPU seconds for 20 million edges at f899434, one run each:

| | Compiled code | Kernel, zeroing new pages | C1 and C2 | Interpreter | All |
|---|--:|--:|--:|--:|--:|
| web, first import | 1.8 | 2.0 | 1.9 | 1.0 | 7.2 |
| web, fourth import | 1.1 | 0.0 | 0.3 | 0.1 | 2.0 |
| hashed, first import | 5.6 | 7.8 | 3.8 | 1.6 | 20.2 |

In these virtual machines, the cost of new pages varied about 30-fold between runs, probably with whether the host still backed them.

## Fewer passes and copies (e71c219)

Thread CPU time and allocation for each edge, in simulated workers of four threads, with both commits side by side on an otherwise idle
8-core machine; 100 million edges, one run each. The hashed run is the JVM's first. Each row has the phases that its change affects.

| Change | Input | Phases | ns before | ns after | B before | B after |
|---|---|---|--:|--:|--:|--:|
| A run of edges stores its source once, and the parser skips a repeated source | web | Parse, index, count degrees | 24.3 | 18.2 | 9.6 | 6.7 |
| Targets are renumbered and sampled in one pass | web | Sample, split | 8.3 | 5.3 | 1.2 | 1.1 |
| | hashed | | 44.1 | 31.1 | 13.5 | 13.8 |
| The sort key of a remote edge carries its source, which saves two passes | web | Build | 14.3 | 11.5 | 10.3 | 7.9 |
| Four threads share one id table | hashed | Route, merge and exchange values | 58.8 | 21.3 | 87.3 | 31.2 |
| Neighbor sampling reads one byte for each vertex instead of eight | hashed | Sample edges | 35.0 | 26.7 | 8.5 | 5.2 |
| A loss, probably from gathering labels in the larger, shared table | hashed | Propagate labels | 23.8 | 32.2 | 2.1 | 0.1 |
| A loss: looking for runs where there are none | hashed | Parse | 52.6 | 69.5 | 16.6 | 16.6 |
| All | web | | 55.6 | 42.7 | 29.7 | 22.2 |
| | hashed | | 330 | 273 | 198 | 127 |
| All, 20 million edges, loaded machine | sparse | | 51.8 | 46.6 | 45.3 | 40.7 |
| | random | | 118 | 74 | 90.4 | 55.5 |

Two rewrites gained nothing in two side-by-side runs, and were not committed: encoding four deltas an iteration with two 8-byte stores
(3.9 ns against 3.3-4.6), and computing a batch of row positions before storing to them (build 11.7-13.1 ns against 8.8-11.8). The second
came from a wrong guess, that loads wait for earlier store addresses on these machines; a scatter inside the cache takes only 1.1 ns.
With hashed ids, the largest loop is a random gather from 13 MB, at about 6 ns a value.

## Fewer bytes and steps (e71c219, c9b0277)

Message bytes for each edge, 100 million web edges on 400 simulated workers:

| Exchange | Change | Before | After |
|---|---|--:|--:|
| Edges | Runs, and direct links for large packets | 4.23 | 2.14 |
| Out-degrees | A range of zeros is not sent | 0.44 | 0.08 |
| Ids and their indexes | None | 1.00 | 1.00 |
| All | | 6.28 | 3.80 |

Runs alone took the edge exchange from 3.19 to 2.04 on 104 workers. A worker's exchange messages fell from 572 to 495: the sums of
work travel with the work estimate, and lanes wait for distributed rows only if the listing can produce any.

Three changes were not measured separately. The grid's rows are now the partition groups, so import and iteration share connections.
Small messages request no acknowledgement of their own. A worker asks for splits only those peers whose files it can read; with
shards on local disks, it used to collect up to 2 sqrt(N) denials, one round trip after another.

Parsing still does not overlap the shuffle. With sorted input, 9 MB of edges a worker take about 0.3 s on a 34 MB/s link, and parsing,
which is all that an overlap could hide, takes 0.1 s. Hashed ids have no destination until clustering has seen every edge.

## Encoding and packing (dc7b6eb)

The profile of a warm import is flat. With 25 million web edges on each of four one-thread workers, the spans of one trace took these nanoseconds an edge:
parse 14, index 4, renumber 4, build 14, encode 11 and load 8. The last two share their core with replication.

Thread CPU nanoseconds an edge for partitions of 1.6 million edges, on a loaded host. Both versions ran alternately in one JVM, 15 times each.

| Change | Step | Before | After | Kept |
|---|---|---|---|---|
| Deltas and their lengths come from a vectorized loop, over copies that share one index | Encode | 5.1 (3.6-5.3) | 3.7 (2.2-4.3) | Yes |
| Groups of four values, with a table of masks | Decode | 3.9 (2.9-4.9) | 3.1 (2.5-3.7) | Yes |
| The same, with a test for the last value inside the group instead of a padded buffer | Decode | 3.8 (2.7-4.4) | 5.0 (3.2-5.8) | No |
| A window's edges are loaded in ascending order before they are packed | Load | 5.0 (4.2-5.7) | 3.2 (2.4-3.9) | Yes |
| Rows come from a vectorized loop, and only remote edges get a key (1289613) | Build | 9.4 (7.2-12.8) | 9.4 (5.9-12.2) | No |
| The same, with three radix passes of 8 bits instead of two of 11 | Build | 9.4 (7.2-12.8) | 9.5 (6.4-14.1) | No |

Wrong guess: that instructions limit the build. Its scattered stores alone take 3.2 ns an edge. The other two rejected rows were a few lines, and were not committed.

Import seconds with `--local` on 13 cores and cold JVMs, in five alternating runs. Both differences are within the scatter.

| Graph | Before | After |
|---|---|---|
| web, 100M edges | 3.10 (2.47-3.53) | 2.74 (2.25-3.28) |
| hashed, 20M edges | 3.21 (2.95-3.67) | 3.01 (2.75-3.71) |

## Unevenly spaced ids

Sparse ids go to buckets of equal width. One id of 2^62 among dense ids therefore puts all the others of its lanes in one bucket, which one thread indexes
outside the CPU cache. With 100 million edges on two workers of four threads, indexing took 2.4 s instead of 0.3 s, in one run each. Buckets from sampled
quantiles would avoid that, at the price of a search for each id; they were not built.

## Real machines

On 104 workers (13 machines) at 114671b under `rotating`, with 390 million edges, five warm imports over the grid took 1.6 to 1.9 s, and the JVMs' first, without an
AOT cache, 9.1 s. In four traces, every exchange before the shuffle had ended after 0.55 to 0.86 s, and 80% of the workers had their edges
0.1 s later. The last ones waited another 0.3 to 1.0 s, and most of them had consecutive numbers. The likely cause is that ranges of equal work
drift from ranges of equal bytes, so that one machine receives most of its edges from one neighbor, over a single slow link.

Giving each range to the worker that read it would avoid that. It was not built, because the surplus ranges of a huge host would then land
in distant partition groups, and lose the combining of their contributions in every round.

On 400 workers at e472eb9, four warm imports took 4.3 to 7.9 s, and the first 9.3 s. In one trace, a worker computed for 0.7 s of the 5.5 s
before iteration. The eight exchanges between indexing and the shuffle took 2.5 s, although they carry few bytes, and the shuffle 2.0 s. Each
exchange waits twice for the slowest of all links. That latency is now the limit at scale, and fewer exchanges are the next step: the
index prefix sums could travel with the indexes, and the locality sample with the work estimate.

## Ten times the size

`stagger dataset import graph` at about eae2220, five times on a new cluster of four one-thread workers. The table has the first time, the
range of the last three, and a worker's peak resident memory after the first. The random graph is one file.

| Shape | 5M edges: first s | Later s | MiB | 50M edges: first s | Later s | MiB |
|---|--:|---|--:|--:|---|--:|
| web | 1.36 | 0.33-0.39 | 199 | 3.01 | 1.12-1.81 | 391 |
| sparse | 1.69 | 0.41-0.47 | 243 | 4.08 | 1.26-1.75 | 521 |
| random | 2.58 | 0.50-0.64 | 240 | 6.43 | 2.34-3.10 | 660 |
| hashed | 2.31 | 0.68-0.89 | 263 | 11.00 | 4.46-5.78 | 1,055 |

Nothing grows faster than the input. The search for clusters that do not exist is 45% of the random graph's CPU time.

## Slow and paused workers

Import seconds, three alternating runs on warm JVMs. One worker was slowed with stop and continue signals every 10 ms.

| Workers, edges | Straggler | Without | With | Ratio of medians | From lost capacity alone |
|---|---|---|---|--:|--:|
| 4, 20M | 3x slow | 0.57 (0.49-0.64) | 0.81 (0.67-0.86) | 1.42 | 1.20 |
| 4, 20M | 10x slow | 0.57 (0.49-0.64) | 0.89 (0.87-1.19) | 1.56 | 1.29 |
| 8, 50M | [Paused for 9 s](paused-members.md) | 0.82 (0.73-0.97) | 2.32 (1.89-2.36) | 2.82 | 1.14 |

A warm worker now parses its share of the nightly in 50 to 120 ms, so the shortest accepted speed measurement fell from 100 to 25 ms.
With that, healthy clusters of seven workers often gave one or two workers half a share, so the speed threshold later fell from 55% to 45% of
the median. The table precedes that change, whose effect was not measured. A slow worker still takes part in each of the ten exchanges.

## Cold JVMs

Import seconds of a first job, on three 8-core virtual machines with two workers of four threads.

| Worker options | Class archive, 100M edges, 3-6 runs | AOT cache with profiles, 50M edges, 6 runs |
|---|---|---|
| Default | 3.8-5.0 | 1.0-2.6 |
| C1 only, without profiling | 2.7-3.1 | 1.1-1.9 |
| Loop thresholds of 4,000 and 10,000 | 3.4-4.6 | 1.2-2.5 |
| Blocking compilation of our classes | 3.3-4.2 | 1.5-3.0 |
| Both | 2.2-2.9 | 1.6-2.7 |

That C1 alone beats the default suggests that threads in the same profiled loop contend for its counters. With recorded profiles, C1
code has no such counters apart from those of calls and loop iterations, and no option stands out from the noise. None was adopted.

## A warm-up while the cluster starts

A loop still reaches C2 only about 200 ms after its phase begins. Commit eae2220 imports a synthetic graph on a spare thread of each new
worker. Seconds for `pagerank --local` on 50 million edges; each cell has the medians of six alternating runs on three 8-core machines.

| | Until submission | From there until iteration | Whole command |
|---|---|---|---|
| Default | 1.09, 1.17, 0.91 | 1.09, 1.23, 0.94 | 4.38, 4.68, 3.63 |
| Warm-up | 1.22, 1.41, 1.04 | 0.89, 1.12, 0.80 | 4.33, 5.05, 3.79 |
| `Tier3MinInvocationThreshold=4`, `Tier4MinInvocationThreshold=16` | 1.03, 1.29, 0.94 | 1.08, 1.23, 1.00 | 4.08, 4.65, 3.56 |
| Both | 1.19, 1.39, 0.95 | 0.90, 1.07, 0.72 | 3.96, 4.86, 3.36 |

Wrong guess: that cores are idle while the cluster starts. The warm-up delayed the start by as much as it saved, and was removed.

With hashed ids and the defaults, the first and third machines took 8.43 s (7.93-10.80) and 6.90 s (6.89-9.31) in three runs: 1.9 times as long.
