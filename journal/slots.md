# Slots: workers that join a running stage

## Problem

An attempt had fixed members. A replacement stayed idle until a restart, which needed half as many workers again and discarded the work since the last checkpoint.
Restarts reset the checkpoint timer, so a death every 6.5 s stopped all commits. One dead holder rejected a whole commit. Two lost disks ended an accepted job, or made it wait for ever,
although its input was readable. The cluster's memory was the worker count times the smallest worker.

## Decisions

| Subject | Decision | Rejected, and why |
|---|---|---|
| A replacement | Takes the vacant slot of a fixed grid, under a new binding epoch and block writer | A new attempt for each join: it derives every index map again, and drops the bounds of k-means |
| Fencing | One link for each pair of bindings. A process that was only paused can be bound again. | By incarnation, which such a process keeps |
| More workers | A new grid: copy, then a checkpoint that ends the attempt in one entry | Growing the grid in place: three runtimes would each need a second way to move units |
| When to switch | Once the present grid has cost 0.5 s more than a new one would have, and has completed a round | A least gain such as 10%: it never uses one added worker, however long the job runs |
| The plan | Is in the entry that starts the attempt | Derived by each coordinator, which would freeze the planner for the replay of stored logs |
| Group size | 16 to 32 | sqrt(N): with 16 workers, a death would give each of three others a third more work |
| A commit with a lost holder | The leader has the block copied, and then commits | Accepting one copy. It equals a death just after the commit, but would weaken what a commit states. |
| Data without a holder | The stage runs again after 3 s, and the earlier result stays pinned until it is replaced | Waiting for expiry: only the holders' return can show that waiting was better, and then the job goes back |
| A lost complete result, or a stored dataset | A second job computes it, and replaces it | Reopening the first job: clients rely on a complete job staying complete |

The scheduler's conditions became `JobPhase` and `StageState`. 9d369297 has the earlier scheduler, with its restart for returned workers.

## Measurements

All ran on four cores of a 32-core machine whose load average was 35 to 75. Equal runs differed by up to 25%.

**Doubling (k-means).** 2.5 million points of 128 dimensions, k = 4,000, 100 rounds, one core a worker. Two workers start after round 12. All results were bit-identical.

| | Seconds from round 12 to the end |
|---|---|
| Two workers | 55.7, 59.6, 67.2, 72.9 |
| Two, then four | 48.7, 48.8, 51.1 |
| Four from the start | 34.5 |

The rest of the job is 1.3 times as fast, against a target of 1.6 and a limit of 1.8. The handover came 6 s after the command that started the workers, and took 0.2 to 0.6 s.
The next 8 s ran at half the old speed: the new JVMs are cold, and moved points have lost their bounds. Rounds 27 to 100 took 32 s, against about 44 s on two workers and 21 s on four from the start.
PageRank was measured once, on a job too short to gain: 13.2 s against 14.5 s, with the handover after 4 s and 59 rounds against 40.
For k-means, the rounds after a switch stay slower than on a grid that never changed. That was not profiled.

**Preemption.** `page-32` at an eighth of its cores, with 128 million edges, 100,000 points, k = 12,500 and `--time-scale 0.2`. One of four workers is lost every 20 s, and replaced 12 s later. Every result was verified.

| Workers | `rotating`, s | `preemption`, s | Ratio |
|---|--:|--:|--:|
| Not ephemeral, so a notice ends the process at once | 142.6, 122.2 | 204.1, 178.5 | 1.43, 1.46 |
| Ephemeral, one run of each | 79.8 | 102.9 | 1.29 |

The missing capacity alone gives a ratio of 1.18 here, and 1.04 with 16 workers. With four workers, any two vacant slots share a unit, which ends the attempt.

**A death every few seconds**, among seven workers and on 60 million edges with hashed ids. With one every 5 s, PageRank completes in 74 s.
With one every 6.5 s and damping 0.995, one attempt commits 456 rounds in 170 s, but does not finish. Without deaths it needs 810 rounds and 167 s.

**Simulation.** Each seed loses 1 to 31 workers of 6 to 12, with a burst of a third and with growth. 150 seeds of each job matched the references.

## Wrong guesses

- **A recomputation can drop a graph's checkpoint.** A reader that had seen a committed round then found none. The checkpoint now stays for readers, and is marked as outdated.
- **Any lost result can be recomputed.** PageRank's new ranks differ within the tolerance, and all exports of a job must be equal. So only a result that no lease and no commit of an export has touched is.
- **An export can continue on the recomputed result.** A staged export kept the parts of its first attempt, and completed with 33,339 vertices twice. An export that has had an attempt now fails, and the client starts another.
- **A bound below 1e-10 need not be reached again.** `job.json` then stated 3.5e-11 for an error of 9.3e-5. A recomputed result now commits only within the first bound.
- **The confirmation of a result belongs to its job.** After a recomputation it waited for ever for the blocks of the replaced result.

## Open

- Lost points are imported whole, although only some partitions are missing.
- A point import has no grid. Its iteration cannot switch grids until the points are durable.
- A graph checkpoint is used whole or not at all, so the loss of both copies of one block restarts the iteration.
- The 0.5 s was a constant, and two vacant slots ended an attempt. [Both have changed](slot-replacement.md).
