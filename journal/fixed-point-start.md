# The start and the end of an iteration, and its first job

## Problem

On [250 machines](page-time-table.md), the iteration took 65 s. It waited 11 s before its first sweeps, and 11 s between the certificate and the export.
On `peer` and `box`, it took 1.7 times as long as the release's.

The trace of that run was not available, so the causes below come from the code, from reproductions and from the trace of `page-32`. They are sufficient causes, and may not be all.
Local times are from four cores of a Xeon under a load of 50 to 400, where equal work varied by 30%. Counts are more reliable.

## The result's blocks

Each worker sent all of its 64 blocks to one replica. The store hedges a write that is five times as slow as its recent remote writes, and those had gone to the same replica.
Now a worker has eight writes at a time, each to the candidate with the fewest. Virtual seconds for 64 blocks of 2.8 MB on the production store, with disk operations of 50 ms:

| Slowdown of the first replica | One replica | Eight |
|--:|--:|--:|
| 1 | 2.4 | 2.1 |
| 3 | 6.1 | 2.3 |
| 5 | 10.2 | 2.3 |
| 10 | 12.0 | 2.7 |

A write or a mapping of a second or more is now an event of the trace, with the block's holders. On 32 machines, the last block was encoded 0.8 s before the certificate, and the export followed that at once.

## The first sweeps

| Cause | Change |
|---|---|
| A sweep needed the aggregates of all units, so every worker waited until the slowest had opened its last unit. | A job that accepts constant aggregates starts with those of its group's open units. Only initial values count: units that have received rank but have no teleport weight would give a division by zero. |
| The import writes its blocks with direct I/O, and the iteration read them back. On `page-32`, opening took 5 of the first 7.5 s, and mostly waited for the disk. A rented machine fills its page cache at 7 core-seconds a GiB. | The home worker keeps the blocks that it has built, if the iteration needs at most half of its memory. That also saves three checksums of each. |
| A worker indexed its units only after the claims of its whole group. | The first epoch needs none. |

Together, on 32 machines with full shares, the median worker swept after 2.5 s and the slowest after 5.0 s. The three were not timed alone.

Two ways around the read were rejected by reasoning. A buffered write puts the page faults of a slow home into the import's tail. A prefetch reads a disk that the build already saturates.

## Extractions

No loop has over a quarter of a warm profile. The two sweeps have 29%, or 0.95 ns an edge each, which is the prototype's rate. Far rows have 14%, and encoding and hops 7% each.
But extracting the slow edges had 12%, because vertices near the threshold forced a new extraction in most tasks. Rounds, and one worker's extractions for 16 units, in single runs on four workers:

| Ratio, uncovered share | Lifted, 128 million | Hashed, 100 million | Lifted, damping 0.95 | cnr-2000 |
|---|---|---|---|---|
| 6, 0.1 | 11, 118; 11, 133 | 12, 152; 12, 116 | 31, 467 | 17, 130; 17, 96 |
| 4, 0.2 | 12, 50 | 12, 55; 13, 73 | 20, 137 | 15, 67; 17, 66 |
| **3, 0.2** | 11, 46 | 11, 48; 12, 58 | 17, 66 | 16, 116; 14, 83 |
| 2, 0.3 | 13, 49 | | | |

On cnr-2000, the sparse work rises from 4% to 13-21% of the dense work, at an equal time. Units of one tile keep the old rule. With the new one, the units of 10 vertices in `HandoverTest` took 3% longer and three of its cases failed,
and a share of 0.2 alone cost one case of `UnitPropertyTest` a second global round.

## Compilation

A first job on a one-core worker spent 2.5 s in its tasks, 2.2 s in C2 and 0.7 s in C1. A later job's tasks take 2.0 s. C2 compiled most loops twice, and again in each caller.

| Option | C2's seconds | Kept |
|---|--:|---|
| No inlining of the methods that have loops | 1.6, against 2.2 | Yes |
| Ten times the threshold for on-stack replacement | 2.2 | No |
| No replay of the recorded profiles | 2.0, and slower tasks | No |
| No unrolling, peeling or profiled predicates, and 8 rounds of loop optimization | 1.45; 1.3 with the first | No. These options are global, and were not timed on k-means. |
| C1 alone | | No. Tasks take 3.5 s in every job. |

With two workers of eight threads, as in `peer`, a first job iterated for 2.7 s and a fourth for 1.3 s. So `pagerank --local` now runs eight small jobs on one thread while its cluster starts, if it has eight cores.
With 30 million edges and eight threads on four cores, none of them idle, six alternating runs iterated for 1.79 s (1.61-1.94) against 2.32 s (2.16-2.59).
The command took 5.92 s (5.36-6.50) against 6.18 s (5.61-6.86), and was faster in five pairs. It was not timed on 16 idle cores. These ranks were certified, but not compared with the reference.

## Together

An eighth of `page-32` without stragglers, on new JVMs, iterated for 15.4 s (14.5-16.2) at 689ce4a3 against 17.6 s (15.9-19.9) at 34266fcb. All six alternating runs took 12 rounds and verified.

## What failed

| Attempt | Result |
|---|---|
| Counting a fast worker as faster than the median, or relieving workers from a slowdown of 1.2 | 1 to 3% in the simulator, with the speeds of 16 real machines |
| Withholding 4 or 12 times as much of the small changes | 15% or 24% fewer bytes of changes in equal rounds. But a graph without locality could then withhold all of its residual, so the threshold needs the count of far rows. |
| Constant aggregates from round 1, 3 or 5 | 5 to 13% fewer tasks with eight threads a worker, but 8 to 30% more with one |
| Ten times the weight for the activity of slow vertices | No fewer extractions |

## Wrong guesses

- **Most moves without a straggler are needless.** On 32 rented machines, the mean sweep took from 49 to 90 ms on the fastest 25, and up to 203 ms on the others. On `graph`, 105 to 181 moves remain unexplained.
- **The event loop has a hot spot.** With 24 small shares it uses as much CPU time as the tasks, 0.25 ms a message, but no method has over 3%.

## What still stands in the way

- **Threads cost rounds.** Two workers took 10 rounds with one thread each, and 16 with eight, on the same 64 units. A unit's input is then a quarter of a step older.
  With 128 or 256 units they took 12 to 14 rounds, but no less CPU time, since the cut rises. More hops changed nothing.
- **A certified bound is typically a third of the tolerance,** which is one round too many. The margin stays, since one run at a damping of 0.95 reached 0.83 of it, and a miss costs five rounds on 250 machines.
- **`HandoverTest` in three groups** takes 941 ms against 899. Direct routes give 923 ms, and two flushes a step 928 ms.
