# The cost of a unit's data path

## Problem

At 6413e933, `page-32` spent about 20 core-ns on each edge and round, against 3.7 in the prototype. On separate machines, a sent MB cost 9 core-ms and a new GiB of heap 5 core-s.
On 250 of them, each global round after the first sent 8 bytes for each far row.

Two single-process programs ran the `unit` package, with 4 threads on an Ice Lake Xeon under a load of 25 to 90 on 32 virtual CPUs. Equal work varied by 40%, so only neighboring times compare.

- *Model*: 16 workers of 16 units of `--edges 128m --lift 16`, in virtual time, with 16 hops and 2 flushes a step. Its counts are deterministic, and its times include compilation.
- *Share*: 32 units of 8 million edges of `--edges 128b --lift 4000`, with all 16,000 destinations and no receiver.

## Roofline

A page-level edge has 0.83 near edges, 0.168 far edges, 0.104 far rows and 0.039 vertices.

| Part of a dense step | Limit, ns an edge | Now | What stands in the way |
|---|--:|--:|---|
| Two sweeps | 0.7, at one cycle an edge | 3.0 | Probably the mispredicted end of each row; the machine has no counters |
| Reading 2.6 bytes of edges | 0.3 | 0.5 | The copy does not overlap with the sweep |
| Passes over vertices | 0.2 | 0.65 | Rounding, selection and aggregates are four scalar loops |
| Far rows | 0.15 | 0.55 | 625 kB of changes, read at random |
| Accumulators | 0.2 | 0.7 | A run has 52 rows |
| Encoding | 0.2 | 1.0 | Five scalar passes |
| Sending 0.105 bytes | 0.95 | | |

## Decisions

| Change | Its own effect |
|---|---|
| A target list concatenates its units' rows, unless a stripe has over 0.5 rows a vertex | Merging a share's index took 4.0-6.0 ns an edge, and concatenating 1.6-1.9. Listing totals: 1.6-2.2 and 0.8-1.1. In the model, totals have 30% more values and lists 70% more bytes; at page level merging removed only 6%. |
| Drains skip chunks of 32 positions that no unit has written | The model's changes: 1.61 to 1.36 bytes an edge |
| Touching a range's cache lines before adding to it | Adding fell from 0.35 to 0.24 of the sweeps' time, in two profiles |
| Far edges read 16-bit changes, and each value moves to match its rounded change | The pass alone: 0.98-1.15 ns an edge with 64 bits, 0.73-0.84 with 32, 0.54-0.63 with 16 |
| The second sweep follows one tile of 4,096 vertices behind the first | One read of the near edges less: 0.3 ns. Tiles of 1,024 cost 0.3 steps more. |
| Opening checks sums of sources, and not each out-degree | 12.9-17.9 to 4.1-6.5 ns an edge. The checksum already detects damage. |
| Urgent changes have a log and explicit indexes; pushes run in index order on compact copies | The model's sparse tasks: 17.8-26.8 to 6.8-8.4 ns an edge. Their bytes rose from 0.11 to 0.19 an edge. |
| Slow vertices are selected from the second task, not the fourth | 11.5 to 9.7 steps |
| Totals take the arrays of the discarded changes | Publishing them allocates 0.03 bytes an edge, not 0.85 |
| Totals and moves have 4 bytes a value in every round | 20% fewer bytes in the first round, and 50% in later ones |
| An outbox caches its sums | Not timed alone. The event loop summed 16,000 lists for each outbox and status. |

All together against 6413e933, in three alternating runs on another seed:

| | Before | After |
|---|--:|--:|
| Model: steps | 11.4 | 9.4 |
| Model: ns an edge, whole job | 142, 194, 199 | 125, 136, 147 |
| Model: bytes an edge | 1.69 | 1.67 |
| Share: ns an edge until the first sweep | 24.5, 33.0, 34.4 | 13.6, 18.3, 17.6 |
| Share: third step | 6.5, 9.3, 9.9 | 7.5, 8.2, 7.5 |
| Share: seventh step, with selection | 9.1, 11.4, 11.3 | 6.9, 8.6, 7.7 |

The third step now includes a selection. An eighth of `page-32` verified after 12 rounds and one global round.

## Against the release

On an idle EPYC with 32 cores, 24 one-core workers iterated a stored graph of 600 million hashed edges. Each cluster ran three jobs after its start, and the two builds alternated three times.
The results were within 2e-7 of each other.

| Iterate seconds | 9d369297 with a barrier | 3a0a237d |
|---|--:|--:|
| First job | 9.1 (9.1-10.0) | 13.4 (13.1-13.9) |
| Third job | 6.84 (6.73-6.92) | 6.29 (6.27-6.61) |

That is 1.09 times as fast, against a target of 2.5, and a first job is still slower. The third jobs took 14 rounds and moved 202 to 256 units without a straggler, at a cut of 0.35.

## High damping

At a damping of 0.995, the model stalled at a bound of 8e-4, before and after these changes. Three defects followed one another:

| Cause | Change | Bound at the end |
|---|---|--:|
| Rounding an urgent change to the nearest int8 leaves a remainder of either sign. That added more to the residual's norm than a hop's 0.5% removed. | Round toward zero, to an int16 | 2.4e-4 |
| A slow vertex two tiles before its source lacks that source's whole change, and the estimate missed it. The fused sweeps had introduced this. | Seed it with the whole change | 1.3e-6 |
| The error of compact totals counts 200 times | Exact totals if the job's certificate amplifies it | 1.1e-6 |

The estimate was 6.7e-7. A snapshot's own aggregates can double a residual that has one sign, so the root's margin is now 2 and not 1.5.
The job still takes about 2,000 hops. On cnr-2000 with four workers, it iterated for 7.9 and 5.0 s, against 7.0 s twice for 9d369297.

## What failed

| Attempt | Result |
|---|---|
| Other near kernels, in ns an edge against 1.5 | 64-bit loads of sources 1.5, a plain loop 1.55, rows padded to four 1.4 |
| Other layouts, in a series where the present one took 2.0 with its copy | `Unsafe` with padded rows 1.2, slices of four sorted rows 1.25. Both need a new block format, and the slices lose the Gauss-Seidel order. AVX-512 gathers alone take 0.8 for float32 and 1.2 for float64. |
| Three or six sweeps a task | 10.8 and 10.3 steps against 11.5, so no local acceleration can gain much |
| 32 hops a step; 1 or 4 flushes | No gain; 0.7 steps more, or 0.2 fewer for 18% more bytes |
| Fewer extractions of slow edges: an uncovered share of 0.3 | 13.4 steps against 9.7. Below 0.1 nothing is gained. |
| Withholding a quarter of the residual for each row, and not for each edge | 24% fewer bytes of changes at equal steps in the model, but 5% more time in the simulator. It would save about 1 core-second a worker. |
| Blocking compilation, no inlining or less unrolling of the kernels | Within the scatter of a cold model |

## Wrong guesses

- **Concatenated lists remove the misses of the accumulators.** Each run ends in a mispredicted branch, so its misses did not overlap until a separate loop touched them.
- **Rounding the changes to 16 bits had cost half a step.** It was the short tile.
- **A remainder that is carried forward is harmless.** Only if it has the sign of its change.

## Left to try

- No part of a warm job's profile exceeds a fifth. The next factor needs a block whose rows are sorted by length, and vector code for the passes over rows and vertices.
- Hashed ids leave a cut of 0.32 where crawl order leaves 0.15, which doubles all costs of far rows.
- Extraction of closed cycles is not built, so the time at a high damping is still proportional to 1 / (1 - damping).
- Checkpoints keep their ids. Dense ids are 1 of 9 bytes, and a short job no longer writes a checkpoint.
