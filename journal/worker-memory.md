# Resident memory of workers

## Problem

One-thread workers held 344 MiB with 4 million edges and 881 MiB with 667,000 points, against targets of 95 and 552 MiB. A first access to a page
is also slow on virtual machines: zeroing pages took 27-38% of the CPU time of a cold graph import.

Unless stated, figures are the largest anonymous resident memory of a worker during iteration, from one or two runs on a busy machine.

## One-thread workers

PageRank with 5 million edges a worker:

| Options | Idle MiB | Iterating MiB |
|---|--:|--:|
| **Serial collector, 128 MiB young generation** | 72-77 | 259-276 |
| 32 MiB young, small initial heap, native heap trimming | 64 | 258 |
| The same with 8 MiB | 56 | 222-246 |
| G1 with 16 MiB young | 69 | 234 |
| The same with periodic collections | 66 | 224 |
| Serial, 32 MiB young, one small Netty pool, heap trimming (3227064) | 62 | 187 |
| The same with 16 MiB | 64 | 152-159 |

I had expected a small young generation to suffice. But garbage is then promoted, and the serial collector grows the old generation instead of
collecting it: 400 barrier rounds reached 691 MiB. Heap trimming was therefore an explicit full collection at the start of iteration and whenever
the heap had grown, limited to 1% of the time. With it, k-means of 667,000 points peaked at 643-654 MiB. Without it, at a later commit, 764 MiB.

Commit cca14c9 removed that design, because it missed both targets and cost time:

- k-means on 8 one-thread workers took 17.3 s, against 16.1 s with Netty's default allocator and 16.2 s with that and the earlier heap sizes (medians of 7 machines).
- Collections rose from 0.9% to 4.8% of a worker's CPU time, with other commits in between.
- A full collection takes 30-100 ms, and three times that on a straggler. Among hundreds of workers, some worker is always in one.
- A warm graph import spent 0.9 of 5.3 CPU s on faulting the released pages in again.

The PageRank target is out of reach for this JVM: an idle worker takes at least 56 MiB, and the live heap with 5 million edges is about 50 MiB.
For k-means, points (326), live heap (143) and the rest of the JVM (about 50) leave some 30 MiB for all garbage. That needs rounds that allocate
almost nothing, and not another collector setting.

## Workers with several threads

The young generation had 512 MiB a thread, to hold a whole import. Two workers of 4 threads with `--local`, medians of 7 virtual machines with 8 cores:

| Young MiB | k-means, 1M points: s | System CPU s | Peak RSS MiB | PageRank, 50M edges: s | System CPU s | Peak RSS MiB |
|--:|--:|--:|--:|--:|--:|--:|
| 2,048 | 12.7 (12.2-17.6) | 11.4 | 1,916 | 7.0 (5.1-10.0) | 6.9 | 1,287 |
| 768 | | | | 6.6 (5.3-8.0) | 3.6 | 910 |
| **256** | 11.6 (9.7-13.2) | 5.3 | 1,060 | 7.4 (4.5-8.2) | 4.7 | 964 |

PageRank's differences are within the noise. These runs had the raised C2 thresholds that `process-launch.md` rejects for such workers.

## G1, and a heap that follows its live data

On 32 machines the parallel collector took 133 of a machine's 1,074 core-seconds in PageRank. Most of the allocated bytes are arrays of megabytes that live for a second or more.
It copied each once or twice, touched new pages inside its pauses, and grew to 13.4 GiB before it collected the old generation. That evicted the mapped edges.
Heap, native blocks and the JVM together also exceeded `--worker-memory` by up to 1.1 GiB.

PageRank on 500 million edges, with two workers of 2 threads and 6 GiB on four cores of a busy Xeon. All runs verified. Memory is the largest anonymous resident size.

| Step | Job s | Pauses of a worker, s | MiB |
|---|--:|--:|--:|
| Parallel collector, with Flight Recorder (62eb9891) | 98 | 14.4-14.9 | 6,358 |
| G1 with regions of 1 MiB alone, likewise | 86 | 1.3-1.7 | 6,485 |
| `MemoryGuard` also starts concurrent collections (f72702dd) | 101 | 2.7-2.8 | 2,816 |
| At 4057ca10, three alternating runs: the parallel collector, under the same guard | 59.6, 57.3, 50.2 | 8.5-9.3 | 4,530-4,707 |
| G1 | 54.0, 55.9, 44.6 | 0.7-1.3 | 1,910-2,035 |

The first three rows are single runs whose times follow the machine's load; the third had 23% more CPU time in the compute threads, for which I found no cause.
The last two include other changes to the import. On 250 machines the collector then took at most 6% of the cores in any interval, and 5 GB stayed available.

G1 does not copy an array of half a region or more. But it grows the heap for such arrays rather than collect, so the guard starts a collection when the old generation is 80% full and has grown.
Near the limit it also lowers `MaxHeapFreeRatio` for one collection, and trims malloc's pool. It replaces the warm-up's own trimming thread.

| Tried or considered | Outcome |
|---|---|
| G1 for one-thread workers | Two alternating runs on four workers: 55 and 67 s against the serial collector's 54 and 53 s, with 1.0-1.2 GiB against 1.9-2.1. They keep the serial collector. |
| `GCTimeRatio=2`, to stop growth after slow pauses | G1 scales that threshold down in a small heap, and the warm-up grew it from 1.5 to 4.4 GiB. `G1ExpandByPercentOfAvailable=0` replaced it: 2.6 GiB resident after the warm-up has touched its memory, against 4.5. |
| ZGC | Not tried. Its heap is shared memory, which gets no transparent huge pages by default. |
| A fixed split between `-Xmx` and native memory | Not built. It would be a hard limit, but graphs need nearly all memory as heap and points half of it as native blocks. |
| A full check every 200 ms | 5 ms of CPU time a second in an idle small worker, as much as its event loop. A check now ends early unless the allocated bytes have changed. |

### The limit

| k-means, 2 threads | `--worker-memory` MiB | Before | After |
|---|--:|--:|--:|
| k = 65,536 x 768, 200,000 points on two workers, 8 rounds | 4,096 | About 5 GB, with mapped blocks | 3,728 |
| k = 6,000 x 256, 520,000 points on two workers | 768 | 779 | 691-704 in three runs |

The second row first became worse, at 849 MiB: live data alone was 94% of the limit, because the k-means caches left only a fifth of the heap. They now leave 320 MiB, or two fifths of a smaller heap.
`ResidentMemoryTest` has that workload. Its first workload stayed within the limit on the old code too, and was replaced.

### What stands in the way

- The guard reacts, so it is no hard limit. It cannot free live data, and leaves a tenth of the memory for what is allocated during a check and a collection.
- Workers below 560 MiB keep their whole heap limit, since their jobs need it. In single runs of both jobs, workers of 400 MiB reached 385 and 412 MiB, and one of 200 MiB reached 255.
- `--local` still uses the parallel collector. G1 was not measured there.

## Workers of up to 1.5 GiB

Jobs at the limit of admission exceeded `--worker-memory` by up to 16% on `600m`. Native memory tracking and `smaps` showed what was beside a full heap of 483 MiB, with G1 and four threads:
about 210 MiB, against the 117 that the launcher left. Metaspace had 32 MiB, code 24, G1's tables and mark stack 51 committed, and direct buffers with the centroids' native digits 53. The rest was free space in malloc's arenas, which have huge pages.
The earlier suspect, the network's buffers, was a small part.

Two workers on four cores of a loaded machine, one run each. Peaks are anonymous MiB.

| Step, for k = 9,500 or 9,700 x 768 on `600m` with 4 threads | Peak |
|---|--:|
| Before | 697; 654 with one malloc arena and the new guard |
| G1 with one arena, no huge pages and a small Netty pool | 633 |
| The serial collector with one arena | 630 |
| Also a guard that checks sooner the less room is left, down to 5 ms, and keeps 2% of free heap instead of 10% | 579 |

Only `-Xmx` is a hard limit, and it cannot be lower: a graph at the limit has over 90% of the job memory live. But a pausing collector stops all allocation when the guard asks, so the excess is what one check interval allocates.
G1's concurrent cycle does not stop it. Workers with several threads therefore use G1 only from 1.5 GiB. That also ends the waste of its regions below that size.

| Job | Worker | Before | After |
|---|---|---|---|
| PageRank, 15.7 million vertices of 2 edges, 7 threads | `600m` | Refused; 11.2 million reached 626 | 576 |
| k = 18,000 x 768, 245,000 points | `1024m` | 1,119 to 1,143 with one thread, 1,042 with two | 1,018 with one |
| k = 27,500 x 768, 4 threads, G1 | `1536m` | Not run | 1,420 |
| k = 5,700 x 768 with 4 threads; PageRank with 8 | `384m` | Not run | 393; 392 |
| k = 6,900 likewise | `448m` | Not run | 463; 470 |
| k = 8,600, both with 8 threads | `560m` | Not run | 531; 568 |
| PageRank, 37.5 million vertices on three workers of 2 threads, one killed, G1 | `1536m` | Not run | 1,407 |

The cost is in pauses, which one thread now does. In the first table they rose from 1.5 s with G1 to 3.3 s of a worker's 25 CPU s. In a PageRank with a kill they rose from 1.4 to 2.0 s, while the CPU time fell from 25.5 to 22.7 s.
The wall time on free cores was not measured. One-thread workers below 2 GiB have half their earlier young generation, since the old one was smaller than the job memory.

### The smallest workers

Four of 14 new seeds of `LeastMemoryTest` ran out of memory, all on workers of 96 to 120 MiB. An idle worker has 13 to 15 MiB of live heap, more than the fifth that jobs left. Below 175 MiB, jobs now get nine tenths of the heap beyond 14 MiB.
A larger `-Xmx` would have refused nothing, but raised the excess over the option. Eight threads also filled such a heap with their parse buffers, so a worker has at most one thread for 12 MiB of job memory.

### Still open

- Below 600 MiB, the JVM's 90 to 130 MiB and a job's live data can exceed the option. Reserving that much would leave a worker of 128 MiB nothing. `NodeCommandLineTest.aSmallWorkerHasRoomForTheJvmBesideItsJobs` checks only the sizes.
- From 1.5 GiB, regions still cost up to 30% with 150 MiB a thread: 38.5 million vertices were refused on two workers with 8 threads. The serial collector would be slow for such workers, and the parallel one was not tried again.
