# What a PageRank round computes

## Problem

With plain Gauss-Seidel sweeps, the error estimate fell by 0.35 to 0.6 a round for about 12 rounds,
and then by 0.85. The second phase belongs to closed cycles across workers. They are a tiny share of
the vertices, yet each of the remaining 25 rounds swept the whole graph.

## Method

A one-process model ran the production partition classes in lockstep, on equal vertex ranges, to a
bound of 1e-6. Work is counted per input edge: an edge costs 1, a row 6 and a gathered contribution
3. The counts are deterministic. CPU time was 0.6 to 2 ns a unit on an overloaded host, too noisy to
compare. `web`, `sparse` and `random` have 20 million edges on 24 workers; cnr-2000 is on 8.

## Options

Each cell is rounds / work.

| Option | web | sparse | cnr-2000 | random |
|---|---|---|---|---|
| 1 sweep a round | 52 / 127 | 56 / 213 | 63 / 141 | 61 / 349 |
| 2 sweeps | 38 / 124 | 37 / 204 | 34 / 117 | 40 / 238 |
| 4 sweeps | 38 / 186 | 37 / 331 | 25 / 144 | 40 / 255 |
| Repeat windows of 1,020 rows that changed much (commit 23a5ecf) | 38 / 126 | 37 / 203 | 27 / 109 | 40 / 237 |
| The same with constant aggregates | 38 / 138 | 38 / 233 | 28 / 113 | 41 / 242 |
| Skip slices of 6 rows by their last change | 118 / 127 | 175 / 263 | 32 / 70 | 61 / 258 |
| A slice stays hot for 3 passes | 46 / 73 | 56 / 106 | 27 / 74 | 43 / 181 |
| Also repeat the whole hot set, not a shrinking one | 39 / 73 | 38 / 91 | 29 / 77 | 44 / 187 |
| The same with fresh aggregates | 38 / 98 | 37 / 146 | 27 / 71 | 35 / 89 |
| Constant aggregates, tuned thresholds | 39 / 61 | 38 / 74 | 32 / 75 | 38 / 177 |
| Plus one power extrapolation at round 20 (model only) | 27 / 54 | 25 / 57 | 35 / 82 | 33 / 173 |
| **Plus Aitken extrapolation of outputs instead** | 22 / 52 | 17 / 50 | 33 / 77 | 35 / 183 |

The last row stops at an estimate of 5e-7, which also gives 39 / 61 on `web` without extrapolation.
Real clusters certified after 21 to 31 rounds in all but one run, against 38 or 39 in barrier mode
before.

## Wrong guesses

- **The last change predicts the next.** In a cycle the residual moves on, so a slice is quiet in
  every second pass. Skipping by the last change tripled the rounds. Two passes of memory still gave
  68 rounds.
- **Fresh dangling sums can only help.** They let the scale of the vector drift, so every vertex
  keeps changing and little can be skipped. They do halve the work on the graph with no locality.
  Constant aggregates won on the two nightly shapes.
- **Late rounds are nearly free, so acceleration is not worth having.** Power extrapolation saved only
  11% of the work, and was set aside. On 13 machines a round then took about 110 ms whatever it
  computed, so the round count was what mattered.

## Choice

Power extrapolation needs lockstep, and Anderson acceleration, which was not built, needs global dot
products. Aitken's method on single outputs tests its own precondition, so it needs neither. With 0%,
5% and 25% of the streams one round late, `web` takes 22, 25 and 29 rounds with it, and 39, 44 and 48
without. It gains nothing on cnr-2000, so its gain on real crawls is unproven.

Edges are stored in sliced ELLPACK form with three 21-bit sources in a long: 2.7 bytes an edge before
padding. Packing takes 5 to 9 ns an edge once compiled. The layout was chosen by reasoning about
branch misses, and was not timed against compressed sparse rows.

## Second design

Commit 0270780 replaced the hot set by two full sweeps, and then passes over outlier slices. Most late
rounds had still been full, because closed cycles inside a partition got only about 2.4 extra passes.
Each cell is rounds / work of the simulated stage in barrier mode, after that row's change. Work now
includes the exchange, so it is not comparable with the table above. `web`, `sparse` and `random` have 8, 2
and 1 million edges on 12 workers.

| Change | web | sparse | cnr-2000 | random |
|---|---|---|---|---|
| The first design, with the new encoding | 22 / 90 | 19 / 85 | 35 / 73 | 41 / 556 |
| Two sweeps, then outliers chosen by their last change | 27 / 100 | 14 / 130 | 26 / 99 | |
| A step that ignores outliers | 29 / 101 | 14 / 90 | 25 / 93 | |
| Outliers by a decaying sum of changes, an absolute noise threshold for Aitken's method, and a count of skipped change | 16 / 78 | 14 / 79 | 32 / 85 | 33 / 483 |
| Drift extrapolation alone, with damping 0.7 and limit 8 | no gain on 7 or 24 workers | | 30 / 81 | 17 / 266 |

Stopping full rounds at 0.8 instead of 0.3 of the tolerance then saved 5% of the work.

Sparse rounds first chose hot outputs by their own change. A change then reached rows that no round
computed: snapshots missed, and one job took 183 rounds. One scan of the edges now finds every reader
of the hot rows.

Real jobs in barrier mode went from 21 to 15 rounds on `web`, 43 to 34 on `hashed` and 34 to 22 on `random`.
**Fewer rounds did not mean less time on one machine.** Warm, on 7 workers, iteration took 1.09 s against 1.13 s.
With `--local` on 16 Zen 3 cores and cold JVMs it went from 1.42 to 2.0 s, and 8 more CPU seconds, in three
alternating runs. The cause was not isolated. Candidates are the second full sweep over partitions that exceed
the L2 cache, and more code to compile. One sweep with an outlier ratio of 3 saved up to 9% in simulation on two or three
workers, and was not tried on real ones.

## The sweep's roofline

`bin/benchmark sweep` counts each byte that a sweep reads once: 4.3 for each local edge.

| Cores | Sweep GB/s | Sequential read GB/s | Share |
|---|--:|--:|--:|
| Idle Zen 3 machine, 34ab562 | 60 | 117 | 52% |
| 8 Zen 5 vCPUs of a loaded host, fe4f9ab | 25 | 139 | 18% |

About 40% of the samples were cache misses on vertex arrays, which slice order visits at random within a
window. Loading each window in ascending order first, and masking indexes instead of checking them, took one
thread from 1.2-1.3 to 0.9-1.1 ns an edge. A sweep that follows at once went from 0.94 to 0.80 ns. The pass over
outputs did not improve. The inner loop has about 35 instructions for 6 edges, so instructions limit it.

The published share later fell from 44% at 3669d20 to 37% at 12f8ae8, in separate runs. The code was not the cause. Three alternating runs on 12
Zen 5 vCPUs of a loaded host, limited to AVX2, gave 38.0 GB/s (34.6-40.0) at 3669d20 and 38.3 GB/s (36.4-39.7) at 2a77784. The sequential
read varied from 145 to 169 GB/s between them.

Unrolling the update of a band's six rows, a few lines that were not committed, gained nothing: 0.68-0.97 ns an edge against 0.73-0.89 in three
configurations. The code calls a slice of the matrix a *band*, since "slice" also names a unit of the exact-round runtime.

## Third design: a feedback model

On `web`, the estimate falls by 0.25 a round, which would end the job at round 11. Later rounds waited for cut cycles. The cluster order of
`hashed` cut 665 of 4,006 closed cycles, against 62 in host order, and 101 of them three or four times. Aitken's method covered two cuts, so
that job ended with 30 rounds at 0.85. The guess that the order of pages inside a host was the main cause was wrong.

Commit 20efd98 fits `term = constant + gain * published` with a lag of up to four terms, and revises the limit with each further term. Its import
also sorts short cycles as units: 2 stay cut, and the partition cut rises from 0.331 to 0.339.

Cells are rounds / work of the simulated stage on imported partitions: 20 million edges or cnr-2000, on 8 workers whose speeds vary. "Local" is
4 workers of 4 threads. "Stale" has no grace period. Those two columns allow a staleness of 4, and "Stale" is a mean of two seeds.

| Graph | Design | Barrier | Local | Stale |
|---|---|---|---|---|
| web | Aitken | 15 / 65 | 20 / 64 | 24 / 78 |
| | Feedback | 14 / 63 | 14 / 58 | 18 / 71 |
| hashed | Aitken | 47 / 125 | 34 / 91 | 47 / 123 |
| | Feedback | 22 / 81 | 19 / 71 | 31 / 91 |
| | Feedback and grouped cycles | 16 / 71 | 18 / 70 | |
| sparse | Aitken | 14 / 71 | 16 / 69 | 22 / 79 |
| | Feedback | 11 / 64 | 13 / 62 | 20 / 74 |
| random | Aitken | 22 / 294 | 19 / 216 | 23 / 302 |
| | Feedback | 21 / 286 | 17 / 203 | 21 / 280 |
| cnr-2000 | Aitken | 28 / 87 | 32 / 75 | 38 / 100 |
| | Feedback | 27 / 84 | 20 / 70 | 30 / 86 |

Small changes of a constant move cnr-2000 by up to 10 rounds. With damping 0.99 and tolerance 1e-8, `web` went from 697 to 112 rounds, and cnr-2000
from 219 to 217. With lockstep rounds and a reassignment, `web` takes 17 rounds in both designs: a moved partition loses its terms.

Stale inputs hardly slow ordinary rows. They stretch a cycle's round trip from two rounds to three or four, and a fit needs three round trips.

These variants were a few lines each, and were not committed:

| Variant | Result |
|---|---|
| Fresh aggregates, in place of rescaling the total rank | Barrier: web 21 / 85, hashed 54 / 200. Without drift extrapolation, random gains (18 / 255), but sparse loses (14 / 97). |
| Assume the gain d² until one is measured | One or two rounds fewer on stale inputs, but two more with a barrier |
| Remember the gain for the next fit | No change, except within the scatter of cnr-2000 |
| Extrapolate at both ends of a cycle | web: 17 barrier rounds against 13 |
| 1 or 3 sweeps a round | web: 20 / 66 and 15 / 76, against 15 / 65 |
| Outlier ratio 3 or 15; leaving 30 or 100 times more change undone | No consistent gain |

Anderson acceleration was not built.

## Cold JVMs

The slowdown of `--local` at 0270780 did not reproduce on 13 Zen 5 vCPUs of a loaded host. With 100 million edges, its parent iterated for 2.78 s
(2.77-2.96) in 26 to 28 rounds, and the commit for 2.24 s (1.94-2.35) in 17 to 19. User CPU time did rise by 4 s, while system time fell. One sweep a
round took 2.43 s (1.86-2.48), against 2.24 s (1.88-2.50) with two.

Warm-up dominates. Of 23 CPU seconds in an iteration, the compilers took 8 and the interpreter 2. Full rounds in compiled code were a third of the wall
time. The kernel's hidden copy has no profile in the AOT cache, so four threads ran it in profiling code while C2 had a queue. Iterate seconds of four
alternating runs:

| Version | Seconds |
|---|---|
| Aitken | 2.56 (2.33-2.77) |
| Feedback | 2.62 (2.32-2.84) |
| Feedback, with blocking compilation of the kernel | 2.52 (2.28-2.78) |
| **Feedback, with PageRank on the original kernel class** | 2.26 (2.08-2.47) |

Since dea7579, the first job class of a process gets the original, whatever its algorithm. With five alternating runs of `--local` on 100 million edges,
PageRank iterated for 2.58 s (2.24-2.92) before and 2.79 s (2.42-2.92) after, on the same kernel class. `bfs`, which now starts from PageRank's profile, took
3.14 s (2.79-3.32) and 2.74 s (2.61-2.93). The later version also has the faster edge packing.

All changes together against 5758221, both with lockstep rounds, in three alternating runs of `--local`:

| Graph | Iterate s before | After | Rounds before | After |
|---|---|---|---|---|
| web, 100M edges | 2.13 (2.01-2.30) | 2.14 (2.07-2.56) | 16-18 | 16-22 |
| The same, four later runs | 2.64 (2.37-2.67) | 2.25 (2.14-2.38) | 16-20 | 16-19 |
| hashed, 50M edges | 2.43 (2.16-2.55) | 1.45 (1.38-1.62) | 37-53 | 16-19 |
| cnr-2000 | 0.69 (0.65-0.71) | 0.50 (0.50-0.53) | 35-47 | 25-29 |

Only the second series confirms the gain on `web`. Real threads need more rounds there than simulated ones. An untested explanation is that a
partition reads another's output between its recomputation and its extrapolation. The cost of grouping cycles was within the scatter of import times.
