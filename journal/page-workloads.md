# The page workloads and the preemption schedule

## Problem

The target night has 128 billion links and k = 50,000, on 250 preemptible machines. The benchmark could not state that problem. Its references
hold the whole input in one process, a refused job ended the run with an exception, and a machine that had left a plan could never return.

## Decisions

**No third runner.** `page-32` is a workload of the one-machine command, and `page` of `machines`. They share the sizes, the two checks, the timetable and its executor.

**The means of the timed centroids.** Labels can be checked against the final centroids, but those centroids are the means under the previous round's labels.

| Option | Cost | What it proves |
|---|---|---|
| Labels only | None | Nothing about the means: any centroids with their nearest labels pass |
| One more round from the result | An import and a round, every night | That an update is right, but not that the timed job's updates were |
| The same job with one round fewer (chosen) | A whole job, once for each distinct result | The timed job's own sampled centroids |

The result is deterministic, so a marker beside the input saves the second job on later nights, and all runs must have identical centroids.
On borrowed machines, the first night therefore costs one more k-means.

**Centroids on the first machine.** It has no worker and so no output, but the merge needs 154 MB of centroids. They travel through the step barrier in
chunks of 4 MiB, from the first live machine that has them. That needs no other port, and a sender that vanishes is handled like any other loss.

**A replacement joins by replay.** An empty machine must start a worker at once, and must then check the parts that the worker writes.

| Option | Why not |
|---|---|
| Admit it between nights | Parts on it could not be checked, so a complete result would stay unverified. |
| The first machine sends each step as a request | A rewrite of every step, for a rare event |
| Send it all earlier answers (chosen) | |

A machine's control flow depends only on the barrier's answers. The replacement runs the same code over them, without generating input or starting nodes,
and reaches the current step. The set of live hosts was no longer enough to detect a loss: the first machine looks for losses only in a step, and a machine
can be destroyed and replaced within one job. Each answer now has a count of losses and joins.

**A loss is `SIGSTOP`, and a replacement has a new id.** A killed process closes its connections, and an empty worker with the old id tells the coordinator
which blocks are gone. Both would flatter the engine. The kernel still acknowledges packets for a stopped process, so only real machines show a silent network.

**The timetable spares one copy of each input shard.** With two copies, a burst of 25 of 250 machines has 50 neighbours. Each of 7 single losses in 300 s hits
one with a chance of about 1 in 5, so about 4 nights in 5 would lose a shard, which no engine survives if it has yet to read it. The engine's own blocks get no such protection.
Whole shards lie on ring neighbours for the same reason: `spread` scatters each shard over 16 machines, which would leave almost no machine to draw.

**An eighth has four workers of one core.** Two workers of two cores would both be stragglers, since at least two are, and each would hold every block.

## Baseline

Commit 661ba5b5, four virtual cores of a machine whose other cores were busy, no stragglers, new JVMs for each run.

| `--workload page-32 --scale 0.125` | PageRank | k-means |
|---|---|---|
| As specified | Refused: needs 12,413 MiB, has 9,677 MiB | Refused: k is at most 21,845 |
| `--edges 250m --k 6250`, three runs | 20.1 s (18.8-22.9): import 11.0, iterate 10.9, export 0.7 | 33.2 s (29.1-41.4): import 3.9, iterate 31.0, export 0.2 |

The engine's import and iterate times overlap. That night takes 52 s (49-64). A worker of 3 GiB had up to 3,350 MiB resident during k-means.
Node data and outputs peaked at 2.0 GiB in all, in samples 3 s apart. In proportion to the edges, one machine of `page` needs about 4 GiB beside its 4.3 GiB of input.
So a disk of 8 GiB holds one of the two, and hashed ids need about 23 GiB in all. Input sizes are computed from the generators' bytes for each row.

## Trials of the instruments

Each ran once. `machines` had one coordinator and six workers on loopback addresses, each with its own mount of `--directory`, with at most 12 million edges and 30,000 points.

| Trial | Outcome |
|---|---|
| `page-32`, 20 million edges, k = 200, `preemption` at `--time-scale 0.05` | 11 losses. Verified, with identical centroids, in 2.9 times the time under `rotating`. |
| The same on 16 workers that share the cores, at `--time-scale 0.2`, with a burst of two | PageRank verified. k-means lost both copies of a block, in two pools 11 s apart, and waited until its `--job-timeout`. |
| `page-32`, 2e-6 added to one rank on disk | A wrong answer, exit code 1 |
| `page`, the first machine stopped | The others deleted their nodes and exited at the time limit plus the step timeout. |
| `page`, `default preemption default` at `--time-scale 0.05` | One machine preempted and replaced. All six results verified. |
| `page`, two machines killed with their disks after PageRank, one started again empty | The replacement joined during k-means. The ranks were exported again, and all four results verified. |
| `page`, 2e-6 added to one rank and one label changed on disk | Both `WRONG`, exit code 1 |

I expected the engine to stall under any preemption. It survived the losses on four and six workers, and stalled only when both holders of a block were lost before its repair.
Nothing here has run on separate machines, or with k = 50,000. The largest centroid transfer had 9 MB, in three chunks.


## The first complete runs of page-32

One verified run of each job under `rotating`: PageRank at bb4f9a1d on a shared Intel Xeon, and k-means at aa5f2046 on an AMD EPYC without VNNI. Mean thread-seconds of a worker with two threads, from the traces:

| PageRank, 156.6 s | Seconds | k-means, 251.1 s | Seconds |
|---|--:|---|--:|
| Parse; collect; build | 27.4; 24.9; 22.1 | Maps | 335 |
| Other import tasks, and index maps | 14.2 | Restoring stolen slices | 26 |
| Sweeps; sparse tasks | 60.7; 11.0 | Updating the model | 13.5 |
| Flushes | 23.0 | Reduces | 6 |
| Opening units; publishing; residuals; moves | 10.5; 11.5; 7.6; 5.0 | | |

PageRank took 26 rounds and 6 global rounds, moved 1,345 units and sent 45 GB. Most threads were idle from 47 to 63 s, at the end of the import, and the first sweep began 10 s after it.
k-means used a third of the threads for its first 25 s, and waited for 23% of the time. Before the search multiplied the principal axes first, it had not ended after 330 s.
