# Replicating points between one-core machines

When a transfer runs, and which holders are spared, has since been replaced by [background replication](background-replication.md).

## Problem

Each worker sends and receives 320 MB. On separate one-core machines that took 18 to 38 s, and in the first full pass nearly all workers waited for the few whose
replicas had not arrived. This entry replaces the rules of [early replicas](early-replicas.md).

All runs are on virtual machines with one core and a tunnelled network, with 625,000 x 128 points a worker. The job is k = 64 with 2 rounds, so that its own compute is only
about 2 s. Figures are the job's `import` seconds, which end when the points are durable. The machines' speed differs by 1.7x and drifts within minutes, so
only rows of one table compare, and most are single runs. "First" is a new JVM with no AOT cache and no warm-up.

## The roofline

Plain TCP sockets without TLS or a disk, 320 MB out of and into each of 19 machines:

| Streams | Request | Requests in flight | Congestion control | Slowest machine, s | CPU s of a machine |
|--:|--:|--:|---|--:|---|
| 3 | 256 KiB | 1 | BBR | 7.8 | 2.8-6.2 |
| 3 | 256 KiB | 1 | Reno | 8.1 | 3.1-6.1 |
| 3 | 1 MiB | 4 | BBR | 7.3 | 2.9-5.8 |
| 3 | 1 MiB | 4 | Reno | 6.4 | 2.9-5.4 |
| 8 | 1 MiB | 1 | Reno | 5.7 | 2.7-4.8 |
| 16 | 256 KiB | 1 | Reno | 5.6 | 2.7-5.3 |

So the tunnel costs 9 to 17 ms a megabyte, and the floor is 5.6 s. With the read and the job's compute it is about 8 s. The first row is how 637f048 sent.

In a profile, the cipher took 0.8% of the core, the event loop's system calls 5%, and its Java code 11%, with no hot method. The expected savings from
copies, checksums and the TLS provider were not there. The time was in the number of passes through Netty, and in the quality of its compiled code.

## Each change

18 workers, in the order of the runs.

| Version | First | Warm | `persistent` | Event loop CPU s, warm |
|---|--:|---|--:|---|
| 9c12813: 3 transfers, 256 KiB chunks, start after seeding | 31.4 | 19.4, 17.6 | 21.6 | 3.1, 2.8 |
| 9055609: start after the read, symmetric holders, local write without a copy | 25.7 | 16.7, 16.1 | | 2.8, 2.7 |
| And 8 transfers, 1 MiB chunks and socket writes | 24.0 | 11.8, 11.3 | | 2.0, 1.9 |
| Instead 16 transfers, 256 KiB chunks | 32.0 | 11.8, 11.4 | | 2.3, 2.1 |
| 8 transfers, and Reno and Netty's pooled allocator | 20.6 | 12.9, 12.2 | | 2.1, 1.9 |

| With 8 transfers, 1 MiB chunks and 256 KiB socket writes | First | Warm | `persistent` | Event loop CPU s, warm |
|---|--:|---|--:|---|
| `SO_RCVLOWAT` within a large frame | 33.9 | 19.4, 20.3 | 32.1 | 2.4, 2.5 |
| Without it | 42.7 | 16.9, 18.2 | 36.5 | 2.3, 2.2 |
| With it, and network code compiled by C1 without profiling | 22.2 | 14.9, 12.2 | 15.0 | 1.8, 1.7 |

In the first two rows, one worker was busy long after the others. That did not recur, so it was probably a slow machine, and the next table is the better measure of the compiler change.

| With 4 transfers | First | Warm | `persistent` | Event loop CPU s, warm |
|---|--:|--:|--:|--:|
| Lagging holders are spared | 23.1 | 14.1 | 14.4 | 2.1 |
| And C1 without profiling | 19.1 | 13.4 | 15.5 | 1.8 |
| C1 without profiling, holders not spared | 20.4 | 12.8 | 16.0 | 1.8 |
| Both, and 6 transfers, a window of 8 chunks and 1 MiB socket writes | 17.8 | 11.0 | 11.8 | 1.8 |

13 workers and 6 transfers, two alternating clusters each:

| Window | Socket write | First | Warm | `persistent` |
|--:|--:|---|---|---|
| 8 chunks | 256 KiB | 27.0, 25.8 | 12.1, 10.3, 16.3, 12.1 | 16.8, 16.5 |
| 2 chunks | 256 KiB | 23.2, 27.0 | 13.3, 11.0, 13.2, 10.9 | 14.3, 17.9 |
| 8 chunks | 1 MiB | 21.5, 22.4 | 10.1, 10.5, 11.1, 12.3 | 15.2, 15.5 |

One pair on those machines, which also includes the new kernel and was stopped before its answers were checked:

| Commit | First | Warm | `persistent` | Event loop CPU s, warm |
|---|--:|--:|--:|--:|
| 637f048 | 29.1 | 21.3 | 27.8 | 3.1 |
| 7ee7dc5 | 19.8 | 11.7 | 12.7 | 1.7 |

## Decisions

- **More transfers and larger pieces** are most of the gain. The window stays at 2 MiB: a larger one gained nothing, and with 4 MiB a holder that is 10 times slower kept its 3 MiB replicas in `BlockHedgingTest`.
- **Network code is kept out of C2** on one-thread workers. Their high C2 thresholds had left it in C1's profiled code for good. It saves 15 to 25% of the event loop.
- **A transfer starts when both ends have read their input.** It replaces two timers and a signal from iteration. Pushes, which only worked within a host, are deleted; 637f048 has them.
- **A lagging holder gets no replicas.** Others can take over only what a worker has sent, and receiving costs it as much as sending. Progress counts decide, so no speed is measured.
  **Its gain was within the noise** (0.5 s under `persistent`). It is kept because it moves replicas to the workers that will steal, which these short jobs do not show.
- **`SO_RCVLOWAT` lost.** 7f53619 has it.

## The wait that remains

With k = 2,000, seeding takes 7 s or more beside replication, against 1.3 s alone. The cores are saturated while they replicate, so the order does not matter.
But traces show one machine whose transfers last 5 to 13 s longer than the others', and whose seeding task hardly advances in that time. All others wait for it.

Whole commands on 13 workers, in seconds. Both series were stopped before their answers were checked.

| Rounds | Version | First | Warm | `persistent` | `rotating` |
|--:|---|---|---|--:|---|
| 3 | Unchanged | 50.1, 44.3 | 25.0 | | 25.5, 27.2 |
| 3 | Replication starts 1.8 s after the layout commit | 44.5 | 24.8 | | 24.8, 26.9 |
| 8 | Unchanged | 44.4 | 27.2 | 29.9 | 30.2 |
| 8 | Once most of its holders have finished, a worker sends one partition at a time and pauses for its tasks | 48.5, 47.2 | 31.1, 25.1 | 31.6 | 32.4 |

Neither gained. 0702b60 has the pacing. A model had predicted a gain of several seconds; why it failed was not isolated, and **this wait is unsolved**.

## Small messages and handshakes

`NetworkBenchmark`, encrypted, both sides in one cold JVM on one core with a one-thread worker's thresholds. CPU ms; each table is one series on a busy machine.

| Variant | 49 connections | 20,000 round trips |
|---|--:|--:|
| Unchanged | 380 | 1710 |
| Pooled allocator, no leak detection | 320 | 1730 |
| C1 only, for the whole JVM | 340 | 860 |

| Variant | 49 connections | 20,000 round trips |
|---|--:|--:|
| No C2 for network code | 680 | 1960 |
| And thresholds 20 times lower | 650 | 1210 |
| And 200 times lower | 630 | 1200 |

Excluding a method from C2 helps only once it reaches the C2 threshold, hence both settings. Turning off session tickets, session caches and delegated tasks gave 470 and 560 ms
for the connections against 540 and 850, but the round trips changed as much, so that is noise, and **handshakes are unchanged**. Two workers that write to each other first
at the same moment still open two connections.

An acknowledgement that no sender waits for is now delayed for 400 ms instead of 100, so that the next round's message carries it. That was not timed alone.

## Not built

| Option | Reason |
|---|---|
| Packing float32 exponents into 4 bits | It would save 12.5% of about 6 s and cost an estimated 0.25 s. |
| On shared storage, holders or thieves read the input instead of a replica | A worker reads its share from a local file in 0.4 to 0.9 s, against about 7 s of CPU time for replication. But an accepted job needs two copies in the cluster, and shared storage is behind the same network, so only the sender's half would go. The test machines have no shared storage. It is used for [recovery](point-recovery.md). |
| A thief verifies only its slice of a replica | The disk threads, which do all writes and these loads, take 0.7 s of a whole job. |
