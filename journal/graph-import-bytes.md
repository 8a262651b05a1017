# Importing hashed ids with fewer bytes

The steps for hashed ids have since been [redesigned](graph-import-redesign.md).

## Problem

With hashed ids and shuffled lines, import at 637f048 took 28-37 s on 200 one-core machines and sent 96 bytes an edge.

## Roofline

A worker reads 3.75 million edges. At 100 workers they name about 1.5 distinct ids an edge, and more on a larger cluster, so deduplication
saves little. n sorted random ids need 64 - log2(n) + 1.44 bits each: 5.4 bytes. These are estimates, in bytes an edge over direct links:

| Step | Index first, then move edges once | Move raw edges to their target's owner, then to their source's |
|---|--:|--:|
| Ids and their indexes | 10.4 | 20 |
| Degrees and sampled edges | 2.8 | 0 |
| Final indexes | 5.6 | 2.5 |
| Edges to their partitions, if sorted | 2.8 | 2.3 |
| Sum, without label propagation (2 a round) | 21.6 | 24.8 |

At 10 ms of the core for each MB, 25 bytes an edge cost 0.9 s, and parsing 0.2 s. The second design was not built: it sends no fewer bytes.
So the steps stayed, and their encoding and routes changed.

## Changes

| Commit | Change |
|---|---|
| f5e7490 | Frames of 64 bit-packed values, as gaps if ascending. Strings omit their predecessor's prefix. |
| | Labels travel as changes. The first is the XOR with the vertex's index, which leaves only its degree class. |
| | Bulk packets bypass the relay at any cluster size. Before, more than 64 workers sent nearly every byte twice. |
| | One sample sort orders the vertices, not two. The grouping of short cycles, with two exchanges of all ids, is gone. |
| 3e5ba19 | [Four rounds of label propagation](graph-partitioner.md#fewer-rounds-and-votes). Edges are packed, short ones apart from long ones. |
| 6ef1ddb | 512 votes a cluster, and one pointer jump. Speeds are measured again before partitions are assigned. |
| ab2e40c | A slow thread samples only a share of its edges. |

39 or 40 one-core virtual machines under `rotating`, 3.75 million hashed edges each, warm JVMs without an AOT cache. Each row lists all warm runs of
one cluster, and every result was verified. The two versions ran one cluster after the other, not alternately. Bytes are for the whole job.

| Version | Import s | Bytes an edge | Rounds | 637f048 right afterward |
|---|---|--:|--:|---|
| f5e7490 | 11.7, 11.8; 7.5 without stragglers | 29.6 | 51-52 | |
| 7153760 | 15.3, 13.0 | 29.9 | 52-53 | 17.6, 14.0 s; 40.8 bytes; 48-49 rounds |
| ab2e40c | 12.0, 9.6, 9.5, 9.8 | 29.6 | 55-56 | |
| d8eec27, before the iteration of db143c8 | 12.2, 9.3, 10.3, 9.0 | 29.4 | 55-60 | 14.8, 14.4, 15.0, 14.1 s; 40.8 bytes; 48-49 rounds |

The first import of new JVMs took 27-35 s, against 33-35 s. The gains of single changes are not separated: the hosts' speed varied by more between
clusters, and the transport and the parser changed in the same span. At this size 637f048 also uses direct links, so the table does not show the gain of
the routes. The rounds grew, probably from the loss of cycle grouping and the shorter clustering.

## Wrong guess: that bytes set the time

A quarter fewer bytes gave only a tenth less time in the second row. In its traces the median worker computes for 2.2 s, and each phase lasts as long as
on the slowest worker: three to five times the median. Healthy machines alone differ by 2.4 times. Somebody is always slow, and the edges that a worker has read
cannot move for less than the work on them costs. So import takes about four times one worker's CPU time, and no loop has over 8% of that.

| Phase of one trace at ab2e40c | Ends at s |
|---|--:|
| Parse and index locally | 1.5 |
| Exchange ids, indexes and out-degrees | 2.8 |
| Sample neighbors and subscribe | 5.0 |
| Propagate labels | 6.3 |
| Merge, sort and return the indexes | 7.4 |
| Cut, shuffle, build and encode | 9.3 |

## Tried: tiles of the adjacency matrix

Commit d8eec27 sorts a thread's edges into 16 x 16 tiles, so that later passes read per-vertex arrays in pieces that fit the cache. Median milliseconds of a worker:

| | Tile | Count degrees | Sample | Renumber | Split |
|---|---|---|---|---|---|
| Without, three runs | | 64-75 | 186-213 | 60-110 | 166-248 |
| With, two runs | 25-29 | 51-65 | 142-209 | 37-48 | 199-237 |

The gain equals the cost, so 03ac3c5 removed it.

## Not built

- Ids as fingerprints of about 36 bits, in full from only one sender in eight, with a checksum: an estimated 5 bytes an edge less.
- Label rounds that a slow worker skips. They need exchanges that complete without every sender.
- Beyond about 270 workers, the ids for one peer are under the 128 KiB that open a link, so bytes double again. Opening 800 TLS connections was
  estimated to cost as much as that. Neither was measured.
- Redoing only a dead worker's splits. Every worker holds a range of the id directory and of the labels, which would have to be rebuilt too.

## A race

With several threads on a worker, a subscription's first pull could start before the task that fills its initial values, and the import failed. The tests'
equal task durations hid it; a real cluster with five threads a worker showed it. c258ad3 has the fix, and a test with uneven durations.

## Shapes and formats

Import seconds for 12 million edges on four warm one-thread workers of one loaded host: median and range of three alternating runs. Results were not verified.

| Ids | Format | 637f048 | Bytes an edge | About ab2e40c | Bytes an edge |
|---|---|---|--:|---|--:|
| Crawl order | Text | 0.39 (0.38-0.43) | 2.2 | 0.41 (0.37-0.42) | 2.0 |
| | gzip | 0.56 (0.53-0.61) | 2.1 | 0.57 (0.49-0.61) | 2.0 |
| | Parquet | 0.59 (0.59-0.65) | 2.3 | 0.42 (0.35-0.50) | 2.1 |
| Hashed | Text | 1.68 (1.50-1.76) | 12.4 | 1.48 (1.48-1.75) | 9.5 |
| | gzip | 2.19 (2.06-2.23) | 12.4 | 2.01 (1.86-2.04) | 9.5 |
| | Parquet | 1.78 (1.70-1.86) | 12.4 | 1.44 (1.29-1.79) | 9.5 |
| URLs | Text | 3.12 (2.83-3.31) | 9.8 | 1.49 (1.41-1.54) | 7.2 |
| | gzip | 4.20 (4.00-4.25) | 9.8 | 1.85 (1.84-1.96) | 8.4 |
| | Parquet | 2.13 (2.08-2.15) | 9.9 | 1.85 (1.16-1.90) | 7.3 |
| 6 edges a vertex | Text | 0.47 (0.43-0.60) | 3.4 | 0.46 (0.45-0.53) | 3.0 |
| No locality | Text | 0.78 (0.76-0.98) | 7.3 | 0.77 (0.68-0.94) | 6.2 |

URLs were the worst gap. e0efdf7 looks a repeated source up once, overlaps the cache misses of 256 lookups, and sorts by four bytes after the shared prefix.
The Parquet row suggests that this is the smaller part of the gain, and the faster text scan of 52c8dfb the larger.

## Memory

A file's size does not show its distinct ids, so uniform graphs with 1 to 8 edges a vertex passed admission and then ran out of memory. A worker now refuses at
16 bytes an edge plus 32 an id (7153760). That left failures inside clustering, which is optional: it is skipped if 200 more bytes a vertex do not fit (11fa0ee).
The constants were fitted to failures on four workers of 202 MiB. There, six graphs of 8 to 26 million edges now all get a refusal with their sizes.
