# Replicating points in the background

## Problem

On 100 one-core machines, seeding ended at 10.0 to 10.6 s, although its tasks need about 0.5 s. Each of its rounds waited for the slowest machine, whose compute
thread got almost no time beside the transfers. The others finished their replicas after about 7 s and then had nothing to do.
This entry replaces the rules of [point replication](point-replication.md), which has the roofline: about 5.6 s of CPU time for 320 MB each way.

All runs have 24 workers on separate one-core virtual machines, 625,000 x 128 points each, k = 2,000 and no AOT cache. `rotating` slows 2 of them, which is 8%.
The measure is **the end of the third full pass**, in seconds from the job's first task, because a design that only postpones work looks good earlier.
The machines drifted by 25% within the hour, so only rows of one table compare, and roughly.

## Designs

The first job of each cluster is left out. One machine was about 2.5 times slower than the median throughout, without any injection.
Only the first three rows were verified; the other series were stopped before their reference run.

| Design | Commit | Seeding ends | Third pass ends | Points durable |
|---|---|---|---|---|
| Everything at once, after the read | 3bbd3a76, switched off | 13.9, 14.8 | 22.4, 22.6 | 14.6 |
| A: only while both ends are idle, but a worker that lags for 0.4 s sends all at full speed | 3bbd3a76 | 2.8-4.3 | 23.4, 24.2, 21.1, 21.2 | 21-25 |
| The same after a lag of 1 s | | 3.7 | 17.5 | 24 |
| B: idle time, and a forced share that rises from 8 s on | 2ab67e2b | 2.3-4.5 | 19.9, 20.8, 19.0, 17.5, 17.6 | 26-37 |
| Idle time alone for 25 s | | 4.3, 3.5 | 20.1, 21.4 | 30, 38 |
| C: B with all 16 writes open, and backlog reports | e89ff191 | 4.2, 4.0 | 21.6, 19.7 | 32, 35 |
| **D: idle time until rounds are long, then forced down to 4 blocks** | 87d21e38 | 4.0-4.9 | 18.3, 18.3, 19.8, 16.8 | 20-23 |
| D, forced down to 0 | | 4.4, 4.4 | 19.4, 19.2 | 17 |

Rows with several runs mix window and chunk sizes, which made no visible difference. B and C also lost up to 1 s in each of the next rounds, and D did not.

## Wrong guesses

- **That a straggler should send first.** The tunnel's work runs in the straggler's own time slices, so it too is slowed threefold. Sending a megabyte costs about 1.5 times as much as its
  first pass. In A, a worker that was slow for 5 s held one pass for 8 to 14 s.
- **That idle time is enough**, since the mean worker waits for longer than replication takes. The machine that is always slow never waits, so it never sends, and nobody can steal from it.
  In C it still had 9 to 14 of its 16 blocks after 23 s. At its one chunk in flight, forcing moved only 10 MB/s.
- **That polls measure time.** A timer of 20 ms that is set again after each poll runs late on a saturated core, and a deadline of 12 s gave durable points at 16 to 26 s.
  With 14 s by the clock (b6bcbd78) it is 16.3 to 18.3 s.

## Choice

D, in 1d5fd58a. Seeding is a chain of short rounds, so its tasks go first. In a long round the order does not matter to a healthy worker, so it replicates there
with a saturated core. A slow worker then only sends, and the others map its slices as they arrive.

One cluster of each build, in this order, with 8 rounds; all verified. The slow machine had recovered. The new build includes the packing below.

| Schedule | Third pass ends | Before | Iteration | Before | Points durable | Before |
|---|---|---|---|---|---|---|
| `rotating`, first job | 19.8 | 22.2 | 25.9 | 28.0 | 21.8 | 13.5 |
| `rotating` | 16.1, 15.6, 15.2 | 15.8, 15.9, 21.5 | 22.4, 21.5, 21.0 | 23.1, 22.0, 26.9 | 16.2-19.7 | 10.3-14.4 |
| `persistent` | 17.8 | 18.6 | 24.0 | 24.4 | 25.5 | 13.6 |
| none | 14.1 | 15.5 | 19.7 | 21.1 | 18.1 | 11.1 |

**The mean gain under `rotating` is about 2 s, and 4 s with a slow machine, against an aim of 6 s.** It removes the bad runs and hardly changes the good ones, because about two thirds of the
replication still runs in time that the first pass could use. The price is a later acceptance: for about 5 s longer, a death restarts the import or needs the input.

On two sets of 100 machines, the first night's third pass ended at 15.8 and 17.2 s, and the second night's at 14.7 and 17.0 s. The points were durable at 15.4 to 16.8 s.
Earlier first nights, on other machines and with one more seeding round, had reached that pass's end at 17.9 and 18.4 s.

On 800 machines, in one first night, it ended at 17.5 s; the old design had needed 21.9 s on 300. The slowest reader took until about 4 s, but that wait cost little:
the others replicated in it, and their first pass took 4.3 s instead of 7 to 8.

On one host, 3 pinned workers with k = 500 and 4 rounds took 7.4 to 9.4 s against 7.8 to 9.4 s. Such a short job is now accepted only just before it completes.

## Smaller changes

Jobs with k = 16 and one round, alternating on one cluster, all verified. Seconds until the points are durable:

| Variant | Runs | Decision |
|---|---|---|
| Unpacked floats | 13.6, 14.0 | |
| Exponents packed into 4 bits, which saves 12.5% of the bytes | 13.0, 12.5, 13.7 | Kept; the gain is as expected, but near the noise |
| And 2 chunks in flight for each write | 12.7, 13.8 | No gain |
| Or 6 writes with chunks of 512 KiB | 12.9, 14.3, 13.8 | No gain |

Netty's pooled allocator without access checks saved a third on loopback. On the machines, the event loop's CPU time fell by 6%, and that of the unchanged compute thread by 5%. It is not applied.

The first packer looked up each high byte in a table, at 0.65 ms a megabyte on each side, which is half of what it saves. The present one takes 0.15 to 0.3 ms.

A third of the read, 95 of 264 ms, was the scan for the exponent range, because C2 does not vectorize `Float.floatToRawIntBits`. Through a memory segment, a copy of that loop took 5 ms instead of 59.

Not timed alone: mapping unreplicated partitions first, writing local copies last, and reusing the reader's checksum.

## Not built

| Option | Reason |
|---|---|
| A holder that sees the input file reads its replica from there | It would free a straggler of all sending, but doubles the load on shared storage and the parsing. The test machines have no shared storage to measure that on. |
| Maps that start before the slowest reader ends | That wait, about 1 s, is now filled with replication. |
| Smaller partitions | A holder has one sixteenth of an owner's points, so whole partitions are fine enough, and the manifest would grow. |

## The rules in full

An exact-round job, such as k-means, starts once every worker has read its input, at the **layout commit**. The job is accepted later, when its
points are durable. A worker's partitions have their second copies on 16 or more others, spread over the failure domains, and it holds copies for the same workers.
Replication prefers the time in which workers wait, so a short job may be accepted only just before it completes.
It runs beside the tasks once rounds are long, and after 14 s at the latest. A holder with a backlog of its own receives nothing until it catches up.

A slow reader hands its unread input to neighbors that see the same files. That needs reassignment, large files that are neither compressed nor
Parquet, spare memory, and a job that stores no named dataset.

## Slow readers with several threads

Only one-thread workers paused background writes. On 250 machines of four cores, a worker at a third of the speed read for 4.4 s against 1.0 s, and meanwhile received the others' replicas.
Now any task pauses them until a worker's iteration starts. That should save up to the 1.4 s beyond three times the usual read, but **it is not measured**.
