# A burst of preemptions ends no attempt, and a join rarely does

## Problem

The `preemption` schedule loses a machine every 40 s and replaces it 60 s later, so 250 workers always have a vacant slot or two. [Slots](slots.md) were designed on 4 to 12 workers, and three of their rules failed at this size.

| Rule | What it did | Evidence |
|---|---|---|
| A unit without a live slot ends the attempt | A graph worker has 73 units and 20 possible partners, so any two vacancies of a group in different pools share a unit. The burst reaches every group. | Simulator, 250 workers: k-means had 4 attempts. One started on 19 dead workers, because the burst's deaths were recorded in two entries. |
| A new grid costs 0.5 s, unless k-means reports more | Each join restarted PageRank, for about 20 s of opening, indexing and totals. | 32 machines: three restarts, and a fourth request 2 s before the end. The night took 527 s against 393. |
| 20 late workers in two failure domains are overload | Half a pool and one garbage collection elsewhere raised the failure timeout from 10 to 60 s. | By reading, and then `FailureTimeoutScenarioTest` |

A new grid is also costly in bytes. After the burst, the planner alone has 9 groups instead of 10 for 224 workers. It then copies 1,844 of 4,000 standby blocks, and leaves one worker with 1.18 times the mean load.

## Decisions

| Subject | Decision | Rejected, and why |
|---|---|---|
| A unit without a staying slot | A live slot replaces a **vacant** one, in the same placement change. No live worker loses a unit, so each runtime only learns of one more. | Spare workers: 1.5% of the capacity, and a spare has no block. Fewer partners for each worker: a loss then doubles a partner's work. Replacing at every vacancy: the joiner would have no units. |
| Who chooses | The state machine, by a rule that needs no planner | The leader: a worker would see a unit without a slot until the second entry. |
| A graph's claims | An epoch that precedes the replacement decides no owner, and another follows. | Holders as of each epoch's placement: epoch ids and placements are not ordered alike, so a worker could lose a unit again. |
| The cost of a new grid | The graph job's own measured start-up | A constant, which was 40 times too low on real machines |
| When to switch | Once the loss equals the cost, if the rest of the job repays it. Added workers that would save four times the cost do not wait. | Prediction alone: it would switch for a vacancy that ends in a minute, and for each joiner of a burst. |
| Slots for the workers that an import has lost | None. Their replacements wait for a new grid or the next job. | Not built. After a burst, they would gain at most a tenth of the rest of the iteration, and first copy their blocks. |
| A notice during an import | The leaving worker's pieces get a second holder. | Serving them to the end: real phases outlast the notice, and the import took 145 s against 101. |
| The timeout after a notice | 3 s | 10 s, although that worker is expected to vanish |

## Measurements

**Simulator.** 250 workers in five pools with the real protocols, small inputs and slow tasks. The schedule is the benchmark's without stragglers, and its burst has no notice and comes in the iteration.
One seed; all results were verified. Simulated seconds say nothing about caches or bytes, so they understate a restart. Other changes to PageRank landed between the two commits.

| Job | Commit | No fault | Preemption | Ratio | Attempts of the iteration |
|---|---|--:|--:|--:|--:|
| k-means | 0a12fdbc | 210.5 | 242.5 | 1.15 | 4 |
| | f5b3f8b9 | 210.5 | 225.5 | 1.07 | 1 |
| PageRank | 0a12fdbc | 70.2 | 115.3 | 1.64 | 2 |
| | f5b3f8b9 | 83.2 | 111.2 | 1.34 | 1 |

**The leader.** With stages that only report progress, 18,250 units and the same schedule, the three coordinators together used 12 core-s in 200 s. The largest entry, the import's manifest, has 1.05 MB of the 16 MiB allowed.
A fifth of that time rebuilt the units' slots ten times a second, and 25 joins proposed competing changes of one epoch. Both are removed. Nothing else grew badly.

**Processes.** `benchmark machines` ran 15 ephemeral workers with mirrored shards on their own disks, through 7 losses. Every import and iteration had one attempt, and both results were verified. It had no control run.

**Doubling (C3).** 2.5 million points, k = 4,000, 100 rounds, one core a worker, one run each, before the prediction of the remaining time. From round 12 the job took 111.0 s on two workers, 53.4 s on four, and 80.6 s with the doubling: 1.38 times as fast.
Its late rounds took 0.55 s, against 1.0 s and 0.52 s. So the slower rounds that [slots](slots.md) reported did not recur, and the loss is a fixed 27 s: 11.5 s until the handover, and 8 s for the first round without bounds on cold JVMs.

The copies after a notice and the shorter timeouts have tests, but no measured gain of their own.

## Found on the way

- **An empty machine with a lost one's name failed the job.** It took the vacant slot of the import, got splits of the lost machine's shards, and found no file. A reader of such a shard now needs a disk that was there at the listing. `EmptyJoinerScenarioTest` failed before.
- **One cause of the slow import under a death every 5 s.** With hashed ids, the phase `move` deletes the parsed edges. In a trace, a death 2 s after its end made the whole parse run again, through three more deaths.
  While copies are being made, such a phase now ends only once its outputs have them. **That did not make the case pass**, and its own gain is not measured.
- **A failure outlived its recomputation.** An independent check found that an accepted job on local shards failed when the holders of a block were down for 2 minutes. See `ShardRecomputeScenarioTest`.
- **The leader deleted surplus copies that a job maps**, which frees nothing and suspends the job. They now go last.

## Stress cases

At f5b3f8b9, on four cores of a 32-core machine whose load average was 30 to 230. Every run is listed.

| Case | Outcome |
|---|---|
| Two lost disks after acceptance | Passed in 29 s, verified |
| Repair while workers join | Passed; repair took 1.0 s |
| A death every 10 s among 7 workers | PageRank completed in 81 s and k-means in 38 s. The verification was stopped after 6 minutes, with no verdict. |
| Two workers double, 2 s into a k-means of 60 s | **Failed:** 0.89 of the time, against 0.85, with identical results. The points were not durable yet, and the import restarted twice. An earlier run was stopped in the verification of its control. |
| A death every 5 s, 60 million hashed edges | **Failed twice:** the import was at 52% and 81% after 90 s. It was at 83% before the change above. |
| A death every 6.5 s, damping 0.995 | **Failed:** one attempt, 251 rounds in 170 s. Without deaths the job needed 810 rounds in [slots](slots.md). |

## What still stands in the way

| Subject | Measurement |
|---|---|
| A graph unit cannot leave its group | The burst takes up to a fifth of one group, and a tenth of the cluster. Each recovery also costs a global round: PageRank's ratio above is 1.34, where the missing capacity explains at most 1.11. |
| An import whose workers live for 35 s | Even without deaths, that job takes 46 s on those cores, and the JIT compilers use 43% of the workers' CPU time. With deaths, compute threads get a quarter of it. |
| High damping | The eager runtime needs too many rounds, with or without deaths. |
| A new grid drops the bounds of k-means | 8 s of the 27 s above. Keeping those of unmoved points would not shorten the round, which waits for the new workers. The bounds would have to move between attempts. |
| A point import has no grid, and lost points are imported whole | Not built. Reading all points takes 2 s on 32 machines, and 15 s when four must receive theirs, which bounds the cost of one restart. Workers that join before the points are durable restart the import, as in the failed case above. |
| Two leaving slots of one unit still cause a handover | It needs notices in two pools before the first worker has handed over: 1 to 4 s for graphs, and up to 28 s for k-means, in the simulator. |

## Workers that double during a k-means

2.5 million points of 128 dimensions, one thread for each worker, and four cores for all processes, on a machine whose load average was 90 to 230. All labels were identical.

**Before the points are durable.** I took the restart of the import for the reason why a short job gains little. 1cf37f22 has the alternative: the import continues, its background writes
stop yielding, and a new grid takes the joiners. Seconds of the job, with k = 1,000, 30 rounds and the joiners started 2 s into the iteration:

| Design | Alternating runs |
|---|---|
| **The import restarts** | 28.9, 31.0, 33.4 |
| A new grid | 38.0, 30.7, 34.8 |
| No joiners; four workers from the start | 33.9; 26.0 |

The restart stays. Reading the input again takes about 2 s. A new grid needs 1.3 GB of replicas and as much in copies from the two old workers, and the joiners idle for 6 s.
Four workers from the start reach only 0.77 of the time on these cores, so the stress case's limit of 0.85 leaves little room for either design.

**Later.** The joiners idled for 5.5 s, until the loss equalled the cost of a switch, and their copies then took 2 s. Growth by a third now switches at once if it saves twice the cost.
With k = 4,000 and 100 rounds, the rest of the job from round 12 took 60.2 s on two workers and 50.0 s with the doubling, in one run each: **1.2 times as fast, against the target of 1.6**.
The round without bounds took 5.2 s, and late rounds took 0.36 s against 0.53 s, so even a free switch would have given about 1.5 here.
Keeping the old workers' bounds across attempts could save about half of that round, and is not built.
