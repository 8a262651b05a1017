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
