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

## Small graphs against 9d369297

The aim was that PageRank on `box` and `peer` takes no longer than in that release. **It is missed.** Neither workload was run at its size: all figures here are from 4 cores of a shared AVX2 machine.

### One change: no threshold pattern in a local graph job

With `--local`, C1 used 3.4 s of CPU against 1.5 s in that release, although it compiled fewer methods (3,700 against 4,600).
`perf` put a quarter of C1's time in `CompilationPolicy::select_task`, and another third in matching methods against a `CompileThresholdScaling` pattern.
A compiler walks its whole queue for each task that it takes, and the recorded profiles queue thousands of methods at the start. The only such pattern is for k-means' vector code, so it moved to `vector-compilation.options`, which a graph job with `--local` omits.

Whole commands in seconds, alternating, with the JVM caches, at a load of about 14. The engine certified each result, and one run on 15 million edges passed `stagger verify`.

| Edges | With the pattern | Without | 9d369297 | C1's CPU time: with; without; that release |
|--:|---|---|---|---|
| 25 million | 5.3, 5.6, 5.4 | **4.0, 3.9, 4.2** | 3.5, 3.7, 3.5 | 3.4; 1.8; 1.5 |
| 100 million | 8.5, 9.7, 8.8 | 8.6, 9.1, 8.9 | 7.4, 9.2, 7.1 | 3.9; 2.4; 1.8 |

So the ratio fell from 1.54 to 1.14 at the share of `peer`, which is 6 million edges a core. At 100 million edges on four cores, the import gained 0.2 to 0.6 s, but the whole command gained nothing, and the ratio is 1.2.
Workers and k-means keep their options.
One run before the change printed no JSON after 10 s, on the overloaded machine. I had discarded its standard error and exit status, it left no crash file, and over 40 later runs did not repeat it.

| Also tried, on 25 million edges, two runs each | Result |
|---|---|
| No `dontinline` patterns | C1 saved about 0.5 s of CPU, and C2 lost more. |
| No replay of the recorded profiles | 4.8 and 5.0 s against 5.4 to 7.2 in the neighboring runs, but compute threads used 7 s against 5.5. It [lost on 100 million edges](local-cluster.md). |

### What stands in the way

- **`peer`: C2.** It uses 4.1 to 4.5 s of CPU against 2.6 to 3.0 at 25 million edges, and 5.9 to 7.0 against 3.4 to 4.2 at 100 million, for 1,230 methods against 780. Compute threads use about 10% more, and the import alone now takes as long as that release's.
- **`box`: the compilers share each worker's only core.** Four such workers ranked 15 million edges. The compilers had 59% of their samples in the first job, 48% in the second and 36% in the third.
  In a15f75d7's log of C2, 45% of the time is for `fixedpoint.unit` and 31% for the import, and no method has over 7%. Threshold patterns are not among a worker's most frequent symbols.
- **Not the import's coordination.** In a warm import of 0.99 s, each barrier took 14 to 24 ms, 76 ms in all. Tasks filled 85% of its phases, and the iteration started 76 ms after the last block was reported. Disk threads used 0.2 s of CPU against 0.4.
- **The import's loops are flat.** They use about 70 ns an edge: 44% in `parse`, 27% in `build` and 15% in `collect`. The largest method has 10%. Clipping pages at the ends of ranges has 5%, and the row checksum 4%.
- **The event loop** uses 1.2 to 1.6 s a job against 0.8 to 1.0, mostly for the iteration's tasks and messages.

| Job of a new cluster, one run | Import, s | That release | Whole job | That release |
|---|--:|--:|--:|--:|
| First | 2.85 | 2.19 | 5.71 | 4.08 |
| Second | 1.03 | 0.76 | 2.77 | 2.25 |
| Third | 0.71 | 0.71 | 1.95 | 1.74 |

**A pause that both releases have.** Five seconds after a block is deleted, `AttemptTable` notes memory to release, and the next timer of any earlier attempt or the start of an import then collects it, even while an attempt runs.
In jobs that followed each other at once, that stopped a worker for 40 to 70 ms in about every second job. I left it, because admission counts on that space.

## The middle phases on 250 machines

The aim was 10 s for `collect`, `index` and `resolve`. They took **16.0 s** in a first night under `rotating`, and 5.6 to 8.4 s in four jobs on 32 machines. Nothing was changed for this aim.

| Seconds | `collect` | `index` | `resolve` | All | `build` |
|---|--:|--:|--:|--:|--:|
| The phase | 4.8 | 3.5 | 7.7 | 16.0 | 21.8 |
| The median machine's tasks, divided by its four threads | 1.8 | 1.1 | 1.5 | 4.4 | 6.5 |
| From the previous phase's last task to the median machine's first | 0.4 | 1.4 | 0.5 | 2.3 | 0.5 |
| The median machine's other waiting | 0.1 | 0.8 | 0.2 | 1.1 | 3.5 |
| From the median machine's end to the last one's | 2.4 | 0.2 | 5.5 | 8.1 | 11.4 |

- **Half of it is the tail.** One machine was last in `collect`, `resolve` and `build`. It was slowed, and its host also withheld 29 to 44% of its CPU time. In `resolve` its tasks took 4.5 times as long as others'.
  It holds their inputs, so a worker that repeats one must fetch from it: the second last machine waited for transfers for 53% of that phase. Only `build` repeats inputs instead. Without these tails the three phases take 7.9 s.
- **`index` waits for its exchange.** A machine sends about 125 MiB, which takes 1.3 s at the 94 MiB/s that `build` reaches at best, and resends 199 TCP segments a second, against 3 in `resolve`.
  Its first task needs a reply from all 249 others, and started 1.3 s after the phase was planned. A first batch is 512 KiB for each worker, or 125 MiB if memory allows, so fetching and computing hardly overlap.
  A smaller first batch could hide at most the 1.1 s of tasks, for more messages. I could not measure that on one machine.
- **The scheduler is no longer the limit.** Reducing a phase's summaries and planning the next on all workers took 0.1 to 0.4 s.
- **`build` waits for the links.** A machine sends 1.0 GiB of second copies, which is 11 s at that rate, against 6.5 s of tasks. Only fewer bytes, or copying during the iteration, would shorten it.
