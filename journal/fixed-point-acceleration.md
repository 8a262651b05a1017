# General acceleration of linear jobs

## Problem

Commit 637f048 predicted single cut cycles and a partition's common drift. On the generator with slow sets of many shapes it needed 55 to 57 rounds on
100 machines. Its extrapolators had been tuned to the earlier generator, which needed 16.

## A one-process model

64 id ranges in 8 groups, two sweeps a round, to a bound of 1e-6. Cells are steps, then gathered solves, for cnr-2000 and a generated web graph of 12 million edges.
A solve's result is applied at the end of the step that gathered it.

| Group rounds | Anderson depth | Gathered share | cnr-2000 | web |
|--:|--:|---|---|---|
| 2 | 0 | none | 25 | 45 |
| 2 | 5 | none | 17 | 38 |
| 2 | 0 | 1%, every second step | 17 + 7 | 13 + 4 |
| 2 | 5 | 1%, every second step | 17 + 7 | 12 + 4 |
| 2 | 5 | **1%, every fourth step** | 16 + 4 | 12 + 2 |
| 2 | 5 | 0.2%, every third step | 18 + 5 | 20 + 5 |
| 1 | 5 | 1%, every second step | 21 + 8 | 15 + 4 |

A long cut cycle has eigenvalues all around a circle, so no polynomial method helps it. Only the solve does.

## Each mechanism in the production stage

The stage of db143c8 in the test harness, with 64 workers and 128 equal vertex ranges. Cells are `crossGroupExchanges`, which include the solves and the exchanges of snapshots.

| Design | cnr-2000 | web |
|---|--:|--:|
| Two group rounds of two sweeps, no acceleration | 28 | 58 |
| Anderson mixing alone | 19 | 45 |
| The gathered solve alone | 23 | 18 |
| Both | 18 | 16 |
| Both, one group round | 27 | 19 |
| Both, three group rounds | 18 | 16 |
| Both, one sweep a round; three | 22; 18 | 18; 16 |
| Six results mixed, not four | 18 | 16 |
| 3% gathered, not 1% | 17 | 16 |
| **86fedd6: one sweep in the second round, and a margin of 1.4 before the final snapshot** | 20 | 18 |

The last row trades exchanges for a quarter of the sweeps, and for no missed snapshot, which sends as many bytes as six exchanges. Its two changes were not timed apart.
The target of 15 is missed. 100 machines with 375 million edges need 17.

## The solver

The root finds depth-first trees among the gathered vertices, and pushes residuals in each tree until it converges. On a synthetic system of 580,000 vertices and
1.6 million edges, on a loaded host:

| Version | Warm ms | Error of the total |
|---|---|--:|
| Passes until 1% is left | 280-460 | 3.5e-3 |
| **Geometric series summed at once, until 0.2% is left (4d76e10)** | 260-350 | 1.2e-4 |
| The same with lower compiler thresholds | 320-520 | 1.2e-4 |

A tree then takes six passes. Decoding, the hash lookups and the passes cost about the same, so a faster loop gains little. On 100 machines a solve took 0.4 to 0.9 s
before the root became the fastest worker, and every other worker idled meanwhile.

## Wrong guesses

- **A solve takes tens of milliseconds and hides behind the step's sweeps.** It was a fifth of the iteration. It grows with the graph, so by extrapolation it takes several seconds on 800 workers.
  The slow sets are independent, so one solver for each group would scale, but sets would first need a common label. That was not built.
- **Summing a series is safe, because the residuals stay consistent.** With damping 0.99 on cnr-2000, the error estimate stayed near 2 for over 1,000 exchanges
  after a solve. A tree is now extrapolated by at most 10 passes, and again only once its passes have halved. That job now takes 120 exchanges to 1e-9 on 16 simulated workers.
- **Frequent solves help.** Every second step gave no fewer steps than every fourth, because each clears the mixing history.

The later design is in [the cost of a step](fixed-point-step-cost.md) and [the distributed solve](fixed-point-distributed-solve.md).
