# Clustering at the owners of the sources

## Problem

With hashed ids on 100 one-core machines under `rotating`, import at c4526f23 took 13.1 s. A worker's tasks took 3.0 s in the median and 7.5 s at most.
Clustering and renumbering were 5.4 s of the wall time, with about 30 exchanges. The worker that had read an edge kept it until the last step, and visited
a table of 5.7 million ids seven times for it.

A small exchange takes about 50 ms, on 300 machines too. So barriers are cheap in themselves. What costs is that each phase lasts as long as on its slowest
worker: 3 to 5 times the median, since a straggler can also be on a slow machine.

## Roofline and designs

Estimates for a worker with 3.75 million edges at 100 workers. Only the last design was built. Wall time is about three times the CPU time, network included.

| Design | MB sent | Verdict |
|---|--:|---|
| The earlier steps with better kernels | 100 | About 7.5 s |
| Raw edges to their source's owner while parsing, and again to their partition | 100 | The least work for a slow reader, perhaps 1 s faster than the last. It needs a second path for string ids, and relays double its extra bytes. |
| Cluster on 32-bit fingerprints, then move raw edges once | 107 | No fewer bytes, and the lookup at the destination costs what the sort saves |
| Ids as 36-bit prefixes with checksums | 11 less | Two more barriers and the hashing cancel the gain |
| A slow reader gives its raw rows to others | | Sending them takes it as long as the others then need to index them |
| Label rounds that skip late workers | | At most 0.6 s, with exchanges that complete without all senders |
| **Index ids, move edges to their source's owner, cluster there, move vertices, then resolve targets** | 77 | Chosen: it keeps one path for all id types |

The owner has whole adjacency lists, so sampling needs no exchange of degrees, and a min-hash gives the first labels for free.
[The partitioner](graph-partitioner.md#merge-early-then-refine) has the new clustering. After the second move a thread has about 0.6 million distinct
targets instead of 5.7 million ids, so final indexes are cheap to fetch.

## Results

Seconds until iteration starts, from traces of warm jobs under `rotating`; each row is one cluster, and all results were verified. The rows are not
alternated, and other jobs loaded the same hosts, so differences under 1 s between rows mean little.

| Version | Workers | Seconds | First night | Bytes an edge, whole job |
|---|--:|---|---|--:|
| c4526f23 | 100 | 13.8 | | 36 |
| ba7e649f: the new design | 60 | 6.3; 5.9 without stragglers | | 24 |
| Streamed merging, edges sorted during the id exchange | 60 | 6.5, 7.2, 7.6 (verification not recorded) | | 24 |
| Also shares by speed | 60 | 6.4, 7.0, 6.1 | 10.5 | 24 |
| About 3871bac1, streamed, alternating with the next row | 100 | 7.4, 7.5, 7.0 | 8.2 | 26 |
| The same, not streamed | 100 | 6.5, 7.2, 7.3, 6.5 | | 26 |
| 3d3af713: late workers send no splitter sample | 100 | 10.1, 8.4, 6.4, 8.0, 7.6, 6.5, 6.6 | 10.3 | 27 |
| About ca0f0c66: they also send before they count | 100 | 7.6, 6.9, 6.9 (verification not recorded) | 7.7 | 26 |

The dataset is durable about 0.6 s later. The aim was 6 s. The new design gave nearly all of the gain, and the later changes together gave little in wall time.

| Phase, in the last row's second run | Seconds |
|---|--:|
| List the input | 0.2 |
| Parse, index and exchange ids | 2.6 |
| Collect edges and sample them | 1.3 |
| Cluster | 1.1 |
| Choose ranges and move vertices | 0.6 |
| Resolve targets | 0.4 |
| Build and commit the layout | 0.7 |

The first 3 s are one straggler's work on its own rows: about 0.8 s of a healthy core.

## Each change by itself

| Change | Measured | Kept |
|---|---|---|
| Radix sort of each bucket instead of hashing and a counting sort (f823dc7a) | 7.5 million ids: 345 to 108 ms, while an unchanged loop went from 67 to 41 | Yes |
| Bit packing without branches | 5.7 million ids: packing 29 to 16 ms and unpacking 24 to 9, in the same two runs | Yes |
| Two ints a step | No gain in a worker's profile: 96 and 92 ms a job | Yes; its frames are no larger below 29 bits |
| Probing the hash table in branch-free batches | None: 107 and 115 ms. The table missed the cache. | Only with the next |
| Merging runs in 64 slices, so that a part of the table stays in the cache | Not isolated | Yes |
| Grouping edges into 128 blocks of sources before counting and sorting | On every other worker of three runs: sorting 250-283 to 68-84 ms, counting 36-45 to 66-68 | Yes |
| Merging ids and storing edges as they arrive (3871bac1) | 0.4 s slower, see above. Tasks and the network evicting each other's cache lines is the likely cause. | No |
| Shares that fall from 80% of the median speed, measured after indexing too | The busiest worker: 3.8-4.8 to 3.3-3.6 s of tasks | Yes |
| No splitter sample from a late worker | Not distinguishable from the noise: parse to final ids took 2.6-3.7 s before it, and 2.6-3.2 s in the last row | Yes |

Time in parsing and indexing predicts the next phase with a correlation of 0.6, and the last phase with 0 to 0.3. So shares help only for a second or two.

## Relays

Beyond 256 workers nearly everything passes a relay. With direct links turned off on 60 workers, bytes rose from 24 to 36 an edge.

| Routes | Seconds until iteration |
|---|---|
| Direct | 6.4, 7.0, 6.1 |
| Relayed along the row | 6.8, 8.3, 7.5 |
| Relayed, along the column first if the row's relay is slow | 7.3, 6.9, 6.4 |

Wrong guess: that a relayed megabyte costs 10 ms or more of the core. 44 MB more cost the worker's event loop 0.13 s. Much of the network's cost is for each message.

## 800 machines

The first night with 3 billion edges reached iteration after 19.0 s, and the whole job sent 58 bytes an edge. A worker's tasks took 3.5 s in the median and 6.6 s at most.

| Phase | Seconds | Its slowest worker |
|---|--:|---|
| List, parse and index | 4.5 | One took 1.5 s to plan splits and 1.7 s to parse, and ended 2 s after the 99th percentile |
| Exchange ids and indexes | 4.9 | Merged for 1.5 s, against a median of 0.27 |
| Collect edges and sample them | 2.6 | |
| Cluster | 1.9 | |
| Choose ranges and move vertices | 1.9 | |
| Resolve targets | 1.6 | Indexed for 0.95 s, against 0.17 |
| Build and commit the layout | 1.6 | Built for 1.0 s, against 0.13 |

Wrong guess: that the relay test above predicted this size. The slowest of 800 is 5 to 8 times the median, and the collector took 0.48 s a worker instead of 0.2.
Two changes followed, which were not timed by themselves. Beyond 256 workers, all collect garbage together once the edges have arrived. A slow worker whose index is
ready when parsing ends everywhere no longer defers its counting.

## Balance without an exchange

A partition inside a huge site has several times as many remote targets. The earlier design counted them in three exchanges. Now thread 0 estimates them from
its sample, which carries each vertex's in-degree within its cluster. The largest modelled work of a worker over the mean went from 1.33 to 1.15 with 20 million
hashed edges on 48 simulated workers, and from 1.09 to 1.23 on hashed cnr-2000 with 24.

## Shapes

Total seconds for 12 million edges on four one-thread workers of one loaded host, at about 3871bac1: three alternating runs after a first one. Each job
certified its own bound, and the results were not compared.

| Shape | 637f048 | New |
|---|---|---|
| Hashed | 2.94, 2.47, 2.08 | 2.75, 2.14, 1.75 |
| Crawl order | 1.04, 1.01, 1.07 | 0.96, 0.92, 0.87 |
| URLs | 4.41, 3.49, 3.15 | 2.02, 1.96, 1.72 |
| 6 edges a vertex | 1.81, 1.83, 1.91 | 1.49, 1.35, 1.80 |
| No locality | 2.12, 2.01, 1.97 | 1.50, 1.42, 1.27 |

The JVMs' very first job, hashed and without a warm-up, took 7.5 s against 6.6 s.

## Not built

- Redoing only a dead worker's splits. Every worker holds a part of every other's edges after 3 s, so a restart costs little more.
- Splitting a vertex whose out-links exceed a worker; [the reasons](graph-import.md#a-page-with-100-million-out-links) stand.
