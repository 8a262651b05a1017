# Workers with a small share of a core

## Problem

[A small graph on many workers](many-workers-small-graph.md) ended with 1,000 workers that completed neither job. Each has 32 ms of CPU time a second, in a cold JVM, and its timers ran as if it had a core.
With 25 workers a core, timers fired 20 to 110 ms late. Every row below is one run of `bin/benchmark scale`, and every completed result was verified.

## Result

32 virtual AMD EPYC cores that ran nothing else. Import + iterate, in seconds:

| Workers | Job | 9d369297 | Now |
|--:|---|---|---|
| 1,000 | PageRank | Round 8 after 241 s, and stopped. The host withheld a fifth of the CPU time. [Earlier](scale.md): 149 + 120. | 77 + 176 |
| 1,000 | k-means | Not reached. Earlier, with other parameters or faults: 9 + 90 and 17 + 228. | 13 + 135 |
| 250 | PageRank | 15.2 + 11.0; 15.6 + 13.0 | 11.7 + 27.5 without the batch policy; 11.1 + 24.1 with it and four round trips a hop |
| 250 | k-means | 2.9 + 22.7 | 2.2 + 22.0, with only the longer ticks |

No worker was declared down among the 1,000. The exports restarted, at most twice each, because "a member is silent". The two commits did not run under equal conditions, so they give no ratio.

## Changes

On a shared machine, with 10,000 edges a worker at 25 workers a core, and 39,000 at 8.

| Change | Workers, cores | Effect | Kept |
|---|---|---|---|
| Ticks of links and of the failure detector times the overload factor; a step counts as 12 hops for moves; round trips up to 1 s | 50, 2 | PageRank: 127 to 52-59 frames a round, 143 to 32-49 moves, 75 to 59-69 s. k-means: 336 to 88-128 frames, 94 to 66-76 s. | Yes. The three were not timed alone. |
| Rarer probes and statuses, and a least round trip | 16, simulated | Over a quarter fewer messages at a factor of 8. On 250 and 1,000 real workers, the frames a round did not fall. | Yes |
| `SCHED_BATCH` | 32, 4 | 23.4 and 22.2 s to 19.6; in another series 24.8 to 23.4 and 20.7 | Yes |
| 6 or 12 round trips a hop; full flushes 12 to 30 round trips apart | 32, 4 | Full and urgent frames replace each other, and their sum stays at 680 to 840. | No |
| Higher C1 thresholds, less C1 inlining, no verification | 32, 4 | Within the noise | No |
| Only C1, in the coordinators too | 32, 4 | 16.4 s against 20.7 | No. k-means needs C2. |

## What stands in the way at 250 workers

A worker sends about 3,400 frames, against 900 in 9d369297. At any pacing, a link carries about 50, which is the number of hops that a closed cycle needs at a damping of 0.85.
Units of 10,000 edges cut so many cycles that every link has them. The lockstep runtime removed them with a solve, in 24 rounds of one frame a link.
The CPU time is otherwise flat: 27% in the interpreter, 26% in C1, and 7% of the event loop in TLS handshakes.

Two designs were not built. A solve in each group would cut the hops; the present one gathers at the root, which would need 1,000 connections.
Fewer slots for a small graph would be far faster, but this benchmark asks for four units on every worker.

## `box` and `peer`

PageRank on the quiet machine, median and range in seconds:

| | 9d369297 | Now |
|---|---|---|
| `box`, five runs on one cluster | 2.49 (2.07-3.99) | 2.69 (2.62-4.20) |
| `peer`, first series | 4.41, 4.31 | 5.19 (5.18-5.39) |
| `peer`, alternating | 4.92, 4.57 | 5.08 (5.03-5.57) |

The first `peer` run of 9d369297 in each series took over 17 s, and is omitted.

- **`box` loses in the import,** 0.95 against 0.76 s. Both iterate for 1.48 s.
- **Eight units a worker instead of 16** iterated for 1.09 against 1.47 s on one cluster, and for 1.19-1.43 against 1.47-1.83 s on another. A new cluster took 2.69 s in all, against 2.56 s for 9d369297.
  It was [kept only later](early-job-slowdown.md#eight-units-for-a-small-share), because its effect on memory after a loss was untested: seed 2 of `LeastMemoryTest` then failed with and without it. The rule was one unit for 2^20 work, from 8 to 16.
- **`peer` submits its job 0.24 s later,** because of the warm-up, which then saves 0.29 s. Six compiler threads, all of them from the start, and 64 units a worker were no faster.

## `HandoverTest` in three groups

The limit is 899 ms. Means of 10 to 12 graphs, and the test's own graph and seed:

| Change | Mean ms | Test's ms | Obstacle |
|---|--:|--:|---|
| None | 972 | 940 | |
| A hop carries all changes of a link whose frames are below 4 KiB | 923 | 925 | |
| That, two flushes a step, and four round trips a hop | 865 | 903 | 25 to 32 exchanges between groups, where other cases allow 23 |
| Both only within a group | 886 | 926 | 893 to 937 ms under six seeds |
| That, with a selection ratio of 10 | 894 | 885 | Passes by its seed, and that ratio costs cnr-2000 steps |

None was kept. About 20 other constants gained less than the scatter. The certified bound is a quarter of the tolerance, which is 1.5 rounds or 75 ms too many.
