# The tail of a graph import

## Problem

On [250 machines](page-time-table.md), the import ended 27 s after 90% of the machines had built their units. The trace of a later run on 32 machines shows why.
The median machine had built its units 7.5 s after the phase began. One whose host withheld half of its CPU built for 18 s, and then stored one block every 0.33 s until 24.5 s.
Another was about nine times slow, had built almost nothing, and was still the home of a full share. It opened its units 31 s after the others, and PageRank took 31 rounds instead of 16.

A machine sends about 1 GB of second copies through a link that slows down with its processor. So any remedy must take bytes off that link, in both directions.

## The model

`SlowMachineTest` runs the production scheduler on 12 simulated machines of 4 threads. Each has 32 splits of 0.83 s that only it and the next machine can read, and 64 tasks in each later phase.
A block takes 0.14 s of its sender's link, and a task's pages 0.5 s. A link sends one message at a time, so reports wait behind pages, which is worse than on a real network.
Receiving costs nothing, and the second copy of a shard is as fast to read as the first. **All figures below are simulated seconds.** A healthy cluster parses in 7.1, collects in 2.3 and builds in 9.6.

## Each change by itself

| Change | The slow machine | Phase | Before | After |
|---|---|---|--:|--:|
| Another worker rebuilds its last units from repeated inputs | 3x slow from the start of the build | `build` | 27.8 | 14.8 |
| | 5x | `build` | 45.5 | 17.2 |
| | 3x, and all machines can read all files | `build` | 27.8 | 12.8 |
| A holder may take twice its share of the phase, not of the remaining tasks | 3x from the start of `collect` | `collect` | 50 to 62 | 6.1 to 6.4 |
| A split moves for any gain above one split's time, not for a factor of 1.3 | 3x while parsing | `parse` | 10.0 to 10.1 | 9.0 to 9.6 |
| | | The whole import | 28.2 to 28.3 | 26.4 to 27.3 |

**Rebuilding.** The two links need at least 13.5 s for the first row. An earlier estimate had rejected this, because a neighbor needs as long for a whole share as a machine at a third of the speed.
But the two work at the same time, from opposite ends, and the neighbor's threads are free while its own blocks are being sent.
It repeats `collect`, `index` and `resolve` too: by the pieces' sizes, their outputs are about half as large as the blocks, and would otherwise cross the slow link.
A worker's end is estimated from the times of its last 16 durable blocks, since task times do not show a slow link. The repeated outputs are private, so the scheduler's locations never change.

**Returning tasks.** I found this by accident. A suspected holder loses its queue. When it answered again, the few unfinished tasks made the mean load tiny, so it got back only a few, and other workers fetched the inputs of all the rest from it.

**Shares.** `UnitPlanner` gave every slot an equal share, so a slow machine received the blocks that others had built for it, and the iteration's grid would have undone the rebuilding in the same way.
Slots that build under three quarters of their share now keep what they build, if that leaves at most 4% of all units to the others; the iteration accepts 6%.
A surplus unit gets a home in its builder's group, so that the builder is its standby and sends it once. The price is up to 6% of the iteration's capacity if the machine has recovered. Only unit tests cover this change.

## Not built

| Option | Why |
|---|---|
| Repeating inputs in `collect` | Parsing costs four times as much as collecting, so a neighbor would save 0.7 of 3 s, by arithmetic. That tail remains: 4 s at 3x, and 9.5 s at 5x. |
| Repeating locally routed input, such as URLs in crawl order | `route` deletes the parsed pages, so the scheduler cannot tell that a repeated `route` will have its inputs. |
| Cancelling the slow machine's write of a rebuilt block | Those writes are last in its queue. |

## What stands in the way

- **One neighbor.** With each shard on two machines, the tail at 3x cannot fall below 4 s after the median.
- **The middle phases.** In the trace of 32 machines, `collect`, `index` and `resolve` took 8.8 s for 3.4 s of tasks on four threads. The barriers took 0.1 to 0.3 s each, against 1.1 to 1.8 s on 250 machines, where the scheduler sends each result to every worker.
  `index` and `resolve` began with a fetch from all workers, which cannot end before the slowest has answered.
- **Small imports.** Four one-core workers ranked 15 million edges in crawl order, the share of `box`, on a machine with a load of 35. The results were not verified. In two clusters of each build, the import took 4.1 and 4.2 s against 2.6 and 2.4 s in 9d369297 as the first job, and 0.9 to 1.2 s against 0.5 to 0.9 s afterward.
  Parsing took 0.6 thread-seconds in both, the row checksum included. `build` and its copies took 0.38 of 0.86 s, and that release's iteration overlaps its import's end. The first job also compiles for 11 core-seconds against 8, with its iteration. Nothing was changed.
