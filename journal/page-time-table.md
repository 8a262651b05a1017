# Where the time goes in the page-level night

## Question

The [rehearsal](page-rehearsal.md) verified in 393 s on 32 machines. It cannot show what grows with the machine count: a worker's changes and totals
combine less, an exchange has more hops, a k-means round moves nearly every centroid, and the slowest of 250 machines is slower than the slowest of 32. So, at full size:

1. Does the night complete and verify, and how far is each phase from its limit?
2. Are the machines busy, in a long tail, or waiting for each other?
3. After the changes that this suggests, what remains, also under preemption?

## Method

`bin/benchmark machines --workload page --worker-option ephemeral`, under `rotating`: 250 workers and 3 coordinators on virtual machines of 4 cores
(AMD EPYC family 26) and 16 GiB, 2 ms apart. That is the full size. `bin/benchmark profile` [measured](time-profile.md) the shares once a second on each machine.

Times are from each job's start. Shares are percent of core time, from the previous phase's end to this one's 90%. Computing includes the collector and the compilers.
Sending includes the protocol thread, the kernel and the tunnel. The rest is CPU time that a host withheld. A waiting core had traffic on its machine (transfer) or not (message),
was blocked in a task, or had ended the phase before others.

## The limit

Core-seconds of one machine, which has 512 million edges, 20 million vertices and 400,000 points. A MB sent costs 9 ms of a core outside the process, as measured.
The limit assumes that all 4 cores are always busy.

| Stage | Computing | Sending | Limit, s |
|---|---|---|--:|
| Graph import | 11 GB of text, decompressed at 1.5 GB/s and parsed at 2 GB/s, and 2 ns an edge to lay it out: 14. These rates are assumed. | A second copy of 1.6 GB: 14 | 7 |
| PageRank iteration | 12 steps at the prototype's 3.7 ns an edge: 23 | For 73 million cut edges, 12 bytes of changes and one total of 8; a copy of the ranks: 15 | 9.5 |
| Export | 0.65 GB of text: 4 | | 1 |
| k-means | 2.25 unpruned passes, which is what [the search](kmeans-large-k.md) needs, at the peak of 420 GMAC/s: 82 | A copy of the points, and 20 updates of 100 MB: 24 | 26.5 |
| **Night** | 123 | 53 | **44** |

## First run: 467 s, 10.6 times the limit

ac3dc45d with the collector settings of f72702dd, with seed 1, on new JVMs without a warm-up. Ranks and labels verified; the means were not checked. PageRank took 330 s, and k-means 137 s.

| Phase | Half, s | 90% | Last | Computing | Sending | Disk | Waiting | For what | Why the last 25 were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Graph: list | 5.6 | 5.6 | 6.3 | 10 | 10 | 9 | 67 | message 66 | 15 waiting, 8 withheld, 2 slowed (last) |
| Parse | 14.6 | 15.9 | 30.4 | 73 | 4 | 0 | 19 | others 12 | 7 longer tasks, 5 more tasks, 5 waiting, 3 slowed (last), 3 withheld, 2 slower processor |
| Collect | 42.0 | 46.3 | 49.4 | 19 | 10 | 1 | 65 | others 23, transfer 31, message 7 | 18 waiting (last), 3 longer tasks, 3 withheld, 1 slowed |
| Index | 61.1 | 61.5 | 63.0 | 26 | 11 | 1 | 58 | in-task 7, transfer 14, message 33 | 12 waiting, 8 withheld (last), 3 longer tasks, 2 slowed |
| Resolve | 67.9 | 68.7 | 69.5 | 23 | 18 | 1 | 51 | others 10, in-task 9, transfer 26 | 21 waiting (last), 2 withheld, 1 longer tasks, 1 slowed |
| Build and copy | 95.4 | 101.1 | 105.6 | 12 | 24 | 2 | 54 | others 16, transfer 33 | 18 waiting (last), 3 longer tasks, 3 withheld, 1 slowed |
| Open the units | 129.1 | 129.4 | 129.8 | 16 | 22 | 5 | 52 | transfer 34, message 13 | 23 waiting, 1 withheld, 1 unresponsive (last) |
| Sweep | 315.3 | 315.5 | 317.7 | 30 | 25 | 1 | 41 | in-task 5, transfer 22, message 9 | 15 unresponsive (last), 5 waiting, 3 withheld, 2 slowed |
| Certify | 321.9 | 322.5 | 323.6 | 18 | 29 | 2 | 45 | others 6, transfer 27, message 8 | 10 waiting, 7 withheld (last), 5 longer tasks, 1 more tasks, 1 slowed, 1 unresponsive |
| Export | 328.5 | 329.0 | 329.5 | 33 | 11 | 7 | 46 | others 10, message 31 | 11 longer tasks, 7 waiting, 4 withheld, 2 slowed (last), 1 slower processor |
| Points: read | 2.9 | 3.4 | 4.9 | 36 | 25 | 4 | 31 | others 12, transfer 8, message 6 | 11 withheld (last), 10 longer tasks, 4 slowed |
| Seed | 25.5 | 25.6 | 26.8 | 11 | 13 | 2 | 70 | transfer 30, message 38 | 17 waiting, 5 withheld, 2 slowed (last), 1 longer tasks |
| Round 1 | 41.5 | 42.3 | 43.4 | 80 | 6 | 1 | 10 |  | 20 waiting, 3 slowed, 1 longer tasks (last), 1 withheld |
| Rounds 2 to 20 | 129.7 | 129.9 | 130.3 | 57 | 13 | 0 | 26 | transfer 23 | 14 waiting, 7 longer tasks, 2 slower processor, 1 slowed, 1 withheld (last) |
| Export | 136.1 | 136.1 | 136.1 | 3 | 19 | 5 | 70 | transfer 60, message 7 | 21 waiting (last), 2 longer tasks, 1 slower processor, 1 withheld |

**The machines mostly waited.** The compute threads' CPU time would fill all cores for 65 s of PageRank and 62 s of k-means. So the work went into coordination, not kernels:

- The iteration sent 2.3 TB, of which totals were 1.1 TB and changes 0.4 TB, in 25 million messages. It made 29,416 moves of about 17,000 units.
- A worker's protocol thread was busy for 77 s. On two slowed workers its backlog delayed the heartbeats for 10 s, and they were declared down.
- Parsing waited 15 s for two slowed workers that held the same shard. Idle workers then took all tasks of slow holders, which had to send gigabytes.
- Seeding took seven passes, each of which waited for a slowed worker.

## Second run: 256 s, 5.8 times the limit

a89603fe with seed 7, on new JVMs after 60 idle seconds, in which workers warm up. Ranks, labels and means verified. PageRank took 134 s, and k-means 121 s.
The machines, the seed and the warm-up differ from the first run's, so the gain is not that of the code alone.

| Phase | Half, s | 90% | Last | Computing | Sending | Disk | Waiting | For what | Why the last 25 were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Graph: list | 3.1 | 3.1 | 3.2 | 13 | 4 | 7 | 72 | message 71 | 12 waiting, 9 withheld (last), 4 slowed |
| Parse | 10.2 | 11.2 | 15.8 | 72 | 5 | 0 | 19 | others 11, message 7 | 7 more tasks (last), 6 longer tasks, 4 withheld, 3 slowed, 3 slower processor, 2 waiting |
| Collect | 18.1 | 18.9 | 20.3 | 44 | 5 | 0 | 47 | others 18, transfer 14, message 10 | 9 more tasks, 8 longer tasks, 5 withheld, 2 slower processor (last), 1 waiting |
| Index | 23.7 | 23.9 | 24.2 | 24 | 16 | 1 | 54 | others 6, in-task 9, transfer 35 | 13 waiting, 5 longer tasks, 5 withheld (last), 2 more tasks |
| Resolve | 26.5 | 27.0 | 27.8 | 31 | 8 | 1 | 55 | others 12, in-task 27, transfer 14 | 12 longer tasks, 6 withheld (last), 3 more tasks, 3 waiting, 1 slower processor |
| Build and copy | 35.5 | 40.1 | 53.7 | 26 | 33 | 4 | 31 | others 15, in-task 5, transfer 9 | 11 waiting (last), 9 withheld, 2 more tasks, 1 longer tasks, 1 slowed, 1 slower processor |
| Open the units | 74.0 | 74.5 | 77.2 | 13 | 13 | 5 | 65 | transfer 16, message 45 | 20 waiting, 5 withheld (last) |
| Sweep | 112.9 | 113.0 | 113.4 | 63 | 23 | 0 | 9 | in-task 7 | 20 waiting, 3 withheld (last), 2 slowed |
| Send totals | 113.9 | 114.8 | 116.9 | 42 | 32 | 1 | 19 | others 11, in-task 7 | 20 waiting (last), 3 longer tasks, 2 withheld |
| Export | 132.0 | 132.5 | 133.7 | 34 | 10 | 7 | 46 | others 9, transfer 6, message 30 | 10 waiting, 6 withheld, 5 longer tasks, 3 slowed (last), 1 slower processor |
| Points: read | 3.3 | 3.7 | 7.1 | 34 | 24 | 3 | 34 | others 12, transfer 11, message 5 | 12 withheld, 10 longer tasks, 3 slowed (last) |
| Seed | 16.1 | 16.4 | 16.4 | 16 | 11 | 2 | 67 | in-task 6, transfer 14, message 44 | 18 waiting, 6 longer tasks (last), 1 slowed |
| Round 1 | 30.1 | 31.0 | 32.8 | 78 | 8 | 1 | 10 |  | 21 waiting, 3 slowed (last), 1 longer tasks |
| Rounds 2 to 20 | 113.5 | 113.6 | 113.9 | 65 | 12 | 0 | 18 | transfer 13 | 16 waiting (last), 8 longer tasks, 1 slowed |
| Export | 120.7 | 120.7 | 120.7 | 2 | 14 | 3 | 77 | others 5, transfer 46, message 25 | 20 waiting (last), 4 longer tasks, 1 slower processor |

The iteration now took 17 rounds and one global round, and sent 0.69 TB in 9.6 million messages, with 6,229 moves. No worker was declared down.
The profile omits a phase's late repeats, so the last build really ended at 62.6 s.

## Under preemption: 298 s

The next night on the same JVMs lost 32 machines, 25 of them together at 98 s, and verified with identical centroids. That is 1.17 times the first night, but on warm JVMs, and its
graph import had no long tail: 46 s against 63. The iteration took 105 s against 65, in one attempt, and k-means 141 s against 121. The point import needed two attempts.

The next run at full size should repeat both nights, since each has run once. The two clusters cost 277 and 366 core-hours.

## What stands in the way

The compute threads' CPU time would fill all cores for 36 s of PageRank and 64 s of k-means. That alone is 2.3 times the limit, so twice the limit needs cheaper kernels too.

| Seconds | Cause | Measurement |
|--:|---|---|
| 23 | **The tail of the build.** | 90% of the machines had built their units at 40 s, and the import ended at 63 s. From 48 s on, four workers still built, and 83 to 89% of all core time waited for a message. One's host withheld 55% of its CPU, and two others waited for transfers. A task stays with the holder of its pages. |
| 11 | Opening the units, and the first exchange | From 63 to 74 s, computing had under a fifth of the cores. |
| 11 | **The tail of the result's blocks.** | The certificate was ready at 119 s, and the export began at 129.5 s. In between, 19 workers encoded blocks while 89% of core time waited. I did not find out why. |
| 39 | Sweeps | 17 rounds against the limit's 12, at 10 ns an edge against 3.7. Waiting has 9%. |
| 17 | k-means, until its first map | Listing takes 2.7 s, a slowed reader 3.4 s more, and seeding 9 s at 16% computing. |
| 35 | The ends of k-means' rounds, from the median machine's last map | A late round takes 2.8 s, and half of the machines have mapped after 1.5 s. Bounds are renewed meanwhile, so this overlaps the next row. |
| 64 | Maps | 252 core-seconds against the limit's 82. A third of the renewal of bounds is wasted. |

## Third run

The [third rehearsal](page-rehearsal.md#third-rehearsal) verified, but 32 machines never had the two long tails, nor an export that sends the centroids to 250 machines.

1. Does the final code still meet 300 s at full size, also when repeated on new JVMs? The 256 s were one run.
2. Which of the gaps above are gone?
3. What does preemption cost on new JVMs? The ratio of 1.17 compared a warm night with a first one.

### 505 s, on processors without VNNI

6e4144a0 with seed 31, on new JVMs after 60 idle seconds. Ranks, labels and means verified. PageRank took 146 s, and k-means 359 s.
**Every machine had only AVX2** (EPYC family 25, model 1), where the earlier runs had VNNI. The processors cannot be chosen. A night then took twice as long as planned, so I stopped the repeat before its first job.

| Phase | Half, s | 90% | Last | Computing | Sending | Disk | Waiting | For what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Graph: list | 3.5 | 3.5 | 3.6 | 10 | 4 | 10 | 75 | message 73 | 18 waiting, 4 withheld (last), 3 slowed |
| Parse | 11.9 | 13.0 | 18.4 | 74 | 5 | 0 | 18 | others 12, message 5 | 5 longer tasks, 5 more tasks (last), 4 slowed, 4 withheld, 4 waiting, 3 slower processor |
| Collect | 20.9 | 21.9 | 28.3 | 49 | 5 | 0 | 43 | others 20, transfer 9, message 9 | 10 more tasks, 6 withheld, 3 longer tasks, 3 slowed (last), 2 waiting, 1 slower processor |
| Index | 32.6 | 32.8 | 33.0 | 23 | 16 | 1 | 58 | in-task 13, transfer 32, message 7 | 12 waiting (last), 6 longer tasks, 3 slower processor, 2 slowed, 2 withheld |
| Resolve | 35.6 | 36.1 | 37.6 | 33 | 8 | 1 | 56 | others 11, in-task 25, transfer 17 | 8 longer tasks (last), 6 waiting, 4 slower processor, 4 withheld, 2 more tasks, 1 slowed |
| Build and copy | 46.5 | 49.7 | 73.5 | 34 | 32 | 5 | 24 | others 9, in-task 7, transfer 6 | 8 waiting, 6 withheld, 4 longer tasks, 3 more tasks, 3 slowed (last), 1 slower processor |
| Open the units | 80.9 | 82.3 | 94.3 | 26 | 13 | 1 | 57 | message 49 | 9 withheld (last), 9 waiting, 4 unresponsive, 3 slowed |
| Sweep | 130.1 | 130.3 | 131.6 | 60 | 24 | 0 | 11 | in-task 7 | 23 waiting, 1 slowed (last), 1 withheld |
| Send totals | 131.0 | 132.3 | 134.3 | 35 | 36 | 1 | 20 | others 13, in-task 7 | 17 waiting (last), 2 longer tasks, 2 slowed, 2 slower processor, 1 withheld, 1 unresponsive |
| Export | 143.1 | 143.7 | 144.8 | 38 | 14 | 8 | 37 | others 8, transfer 7, message 22 | 23 waiting, 1 slowed (last) |
| Points: read | 4.4 | 4.6 | 10.0 | 33 | 23 | 4 | 38 | others 8, transfer 9, message 15 | 11 longer tasks, 9 withheld, 3 slowed (last), 2 slower processor |
| Seed | 25.3 | 25.3 | 26.1 | 22 | 9 | 2 | 63 | in-task 10, transfer 9, message 41 | 8 withheld, 8 waiting, 6 longer tasks (last), 2 slower processor, 1 slowed |
| Round 1 | 67.0 | 68.9 | 73.0 | 82 | 4 | 0 | 10 |  | 21 waiting, 3 slowed (last), 1 withheld |
| Rounds 2 to 20 | 348.2 | 348.5 | 349.3 | 79 | 6 | 0 | 12 |  | 18 waiting, 3 slowed (last), 3 withheld, 1 slower processor |
| Export | 358.7 | 358.7 | 358.7 | 2 | 5 | 7 | 85 | others 8, message 72 | 17 waiting (last), 4 longer tasks, 2 slower processor, 1 slowed, 1 withheld |

| Earlier gap | Then | Now |
|---|--:|---|
| The result's blocks | 11 s | **Gone.** The export began at 139.6 s, right after the certificate. All blocks of a worker had gone to one replica. |
| Opening the units | 11 s | **4 s** for the median worker, which no longer waits for the last one |
| k-means' export | 7 s | **1.5 s**, since workers write the centroids from memory |
| The tail of the build | 23 s | **27 s.** One machine was slowed throughout, and its tasks took five times as long. Two others ended 20 s late while they waited for transfers. |
| Until the first map of a round | 17 s | **26 s**: a slowed reader took 5 s, and seeding 16 s. Halving its bytes did not show. |
| k-means' compute threads, core-seconds of a machine | 256 | **984** |

**So the processor decides whether the night meets its target.** k-means' compute threads alone would fill all cores for 247 s. On 32 machines with VNNI, the same share needed 343 core-seconds
at 8a872052 and 337 at c7c2d788. On one machine without VNNI, `page-32` took no longer at d3bc0f14 than at 34266fcb. So the code is unlikely to be the cause, but no run at full size separates the two. The final code has not run at full size with VNNI.

### Under preemption: 631 s

949c73a0 on the same machines, with the same input, on new JVMs after 60 idle seconds. It differs from 6e4144a0 in one message of the import. 40 machines were preempted.
Ranks and labels verified, and k-means' inertia and last shift equal the first night's in every digit. The means were not checked again. The cluster cost 649 core-hours.

That is **1.25 times** the first night, but only because k-means was long: it took 376 s against 359, and PageRank 254 s against 146. The iteration took 167 s against 62, in one attempt,
with 7 global rounds instead of 1, and sent 2.1 TB instead of 0.7. Every loss still exchanges all totals, and backups are now more frequent after losses. I did not separate the two.
**With VNNI, this PageRank would put the ratio above 1.3.** At a89603fe, preemption had raised the iteration only from 65 to 105 s, on warm JVMs and with another timetable.

## Fourth run

8cb3cc14 with seed 52, on new JVMs after 60 idle seconds. Ranks, labels and means verified. PageRank took 107 s and k-means 200 s: **307 s, 7 times the limit**, against a target of 200 s.
The processors were a third kind, EPYC family 25 with VNNI, so no earlier run at full size is a control. On 32 such machines, a15f75d7 took 116 and 247 s.

| Phase | Half, s | 90% | Last | Computing | Sending | Disk | Waiting | For what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Graph: list | 3.2 | 3.2 | 3.3 | 12 | 4 | 12 | 70 | message 68 | |
| Parse | 10.7 | 12.0 | 15.2 | 73 | 6 | 0 | 19 | others 12, message 6 | 9 waiting, 7 more tasks (last), 5 longer tasks, 3 slowed, 1 withheld |
| Collect | 17.5 | 18.2 | 20.0 | 53 | 6 | 0 | 39 | others 15, transfer 13, message 7 | 13 more tasks, 4 longer tasks, 4 withheld, 2 slower processor, 1 slowed (last), 1 waiting |
| Index | 23.3 | 23.4 | 23.5 | 26 | 19 | 1 | 51 | in-task 12, transfer 33 | |
| Resolve | 25.6 | 26.1 | 31.2 | 33 | 8 | 1 | 55 | others 14, in-task 20, transfer 18 | 9 longer tasks, 5 waiting, 3 slowed (last), 3 slower processor, 3 withheld, 2 more tasks |
| Build and copy | 41.3 | 46.5 | 53.0 | 31 | 28 | 5 | 32 | others 18, in-task 5, transfer 9 | 13 waiting, 6 more tasks, 2 slowed (last), 2 withheld, 1 longer tasks, 1 slower processor |
| Open the units | 59.1 | 60.0 | 64.0 | 27 | 15 | 9 | 46 | message 37 | 14 waiting, 8 withheld, 3 slowed (last) |
| Sweep | 97.1 | 97.2 | 97.7 | 64 | 23 | 0 | 9 | in-task 6 | |
| Send totals | 98.0 | 99.3 | 101.3 | 36 | 37 | 2 | 17 | others 10, in-task 5 | 14 waiting (last), 5 longer tasks, 4 withheld, 1 slower processor, 1 unresponsive |
| Export | 105.8 | 106.1 | 106.3 | 33 | 9 | 7 | 47 | others 6, transfer 9, message 31 | |
| Points: read | 2.7 | 3.0 | 4.1 | 35 | 22 | 3 | 37 | others 11, transfer 9, message 12 | 12 longer tasks, 5 slower processor, 5 withheld (last), 3 slowed |
| Seed | 13.3 | 13.3 | 13.6 | 29 | 19 | 3 | 46 | in-task 12, transfer 15, message 18 | 9 waiting, 7 withheld (last), 5 longer tasks, 2 slowed, 2 slower processor |
| Round 1 | 39.4 | 41.2 | 43.5 | 80 | 6 | 0 | 12 | others 6 | 21 waiting (last), 2 longer tasks, 1 slowed, 1 withheld |
| Rounds 2 to 19 | 191.8 | 192.0 | 192.2 | 78 | 9 | 0 | 11 | in-task 6 | 24 waiting (last), 1 withheld |
| Export | 199.4 | 199.4 | 199.4 | 4 | 5 | 4 | 85 | transfer 8, message 70 | |

| Gap | Aim | Before | Now | The change's own gain | What stands in the way |
|---|--:|--:|--:|---|---|
| k-means' compute threads without VNNI, core-seconds | 500 | 984 | Not run | 0.81 times on 32 machines, and 0.66 to 0.80 in [replays](kmeans-avx2.md) | The search has 89 of the 98 GMAC/s that oneDNN's instructions allow. With VNNI, this run needed 520. |
| Waiting in k-means | 15% | 30% | 14% | 4 to 5% of the time, [simulated](exact-round-slow-workers.md) | Slower maps lower this share, so it does not show the aim on family 26. |
| The tail of the build, to the import's end, s | 5 | 27 | 8 | 18 to 5 s, [simulated](import-tail.md) | The last two were slowed, and the copies are bound by the links. |
| The middle phases, s | 10 | 19 | 16 | No change | 8 s are [tails of one slowed machine](import-tail.md), which holds its tasks' inputs. |
| Until k-means' first round, s | 8 | 17 to 26 | 14 | No change | [Listing, reading, and five rounds of seeding](kmeans-seeding.md#what-keeps-the-first-round-above-8-s) |

The compute threads alone would fill all cores for 37 s of PageRank and 131 s of k-means. So 200 s on these processors needs cheaper maps.
One lead is k-means' collector: 26 core-seconds a machine with VNNI, also at a15f75d7, against 1 to 6 with AVX2.

### Under preemption: 381 s

The same machines, commit and input, on new JVMs. 34 machines were preempted, 25 of them at 73.5 s, 10 s into the iteration. Ranks and labels verified, and the inertia has the first night's bits. Every stage had one attempt.

The night took **1.24 times** as long. PageRank's iteration took 67.2 s against 47.4, which is **1.42 times**, against 2.7 before and a target of 1.3.

| Cost | Measurement |
|---|---|
| A tenth of the cores were gone for most of the iteration. | 11% of the core time |
| The quarter of the burst that had no notice caused a second exchange of totals. | 266 publications a worker against 128, and 902 GB against 588 |
| More sweeps | 18 rounds against 16 |
| k-means began with the machines of the burst empty, so others read and sent their shards. | Reading ended at 19 s instead of 4. |
| A machine vanished without notice before its points had second copies. | Seeding stood for 10 s, until the leader declared it down. |
