# Partition groups for fixed-point jobs

## Problem

At 637f048, groups only relayed messages. Fixed-point jobs had their own messaging, detector, balancer and loader, in 6,300 lines, and changed their design at 64 workers.
Commit db143c8 replaced them with 4,300 lines on the shared runtime. [Acceleration](fixed-point-acceleration.md) has its own entry.

## Design choices

These were decided by reasoning. The alternatives were not built.

| Choice | Alternative | Reason |
|---|---|---|
| Mix before publishing, so all workers meet once for each exchange | Receivers mix their histories of inputs, while the totals travel beside the values | It needs three more histories for each vertex. An exchange already depends on every partition. |
| An exchange completes before the next sweep | A fixed lag of one round | Sending uses the worker's one core, so overlap hides only latency, and lag adds exchanges. |
| A fault restarts every stream | Streams that survive any change | One rule for loss, pause and concurrent directives. Moves for speed keep their streams. |
| Sweeps read the imported compressed rows | Sliced ELLPACK, as before | Packing took 5 to 9 ns an edge. A worker now loads in 4 to 11 ms. The two sweeps were not timed against each other. |
| One byte a value, with a step for each 32 values | Four bits with a global step and outliers | No global state, and two short loops. A job sends 8.9 bytes an edge, against 10.3 to 10.8. |

## Separate machines

100 one-core workers and 3 coordinators, 375 million edges in crawl order, `rotating`, no JVM cache. Processors differ by up to 2x, and the network uses the same core.
Cells are iterate seconds in the order of the runs. Rows are consecutive clusters, not alternating ones, and jobs keep getting faster until about the fifth.
The results of 86fedd6 matched a barrier run of the same build. The others were only certified.

| Commit | First job | Later jobs | Barrier | `group-rounds=1` | Exchanges | `waitFraction` |
|---|--:|---|---|---|--:|--:|
| 637f048 | 20.7 | 11.6, 8.9 | | | 55-57 | 0.72 |
| db143c8 | 30.8 | 17.4, 14.8, 15.9, 12.4 | 7.1, 5.7 | 13.0 | 22-32 | 0.73-0.79 |
| The same with `reassignment=false` | | 7.9 | | | 17 | 0.79 |
| 9cc2b3f: a lag must first cost as much as a move | 10.7 | 8.7, 8.5, 7.3, 6.3 | 6.8, 5.8 | 5.2 | 17 | 0.75-0.81 |
| **86fedd6: the fastest worker solves, more precisely** | 12.5 | 8.7, 6.5, 6.0, 5.9 | 8.0, 6.7, 7.1 | 6.3, 6.8 | 17 | 0.74-0.80 |

Job for job, that is 1.3 to 1.7 times as fast as 637f048, where the target was 2. Barrier over partial is 1.1, and the barrier's own times differ as much between clusters.
The second group round has no measurable gain on this graph, where few edges connect the workers of a group. It stays because it takes cnr-2000 from 27 exchanges to 20.
Commit 9cc2b3f also dropped one sweep of four and raised the checkpoint interval from 5 to 15 s.

With a worker killed in mid-run, iteration took 10.9 s and 28 exchanges, because its partitions start again from their initial values.

## Moves lost

The first rule called a worker slow after one step at twice the median. It moved 1,168 partitions under `rotating`, and 290 without any straggler. Each move gives the thief a
bundle with streams of its own, makes the group's relays merge their target lists again, and clears the mixing history. A worker's publishing went from 0.6 to 1.6 s.
The rule is now that of renting or buying, with the first step's measured set-up time as the price. Under `rotating`, nothing moved in the two traces that were read.

## Where the time goes

Task seconds of one 7.3 s iteration at 9cc2b3f. They include the time in which the network code had the core.

| Task | Median worker | Slowest worker |
|---|--:|--:|
| Publish | 0.73 | 2.16 |
| Sweep | 0.43 | 1.12 |
| Relay | 0.16 | 0.48 |
| Decode, accelerate, residual, certify | 0.16 | |
| Two solves, on the root | | 1.04 |

A step takes about 350 ms, of which the median worker computes for 100. Its phases each wait for their slowest worker. Publishing is the first thing to improve: it visits
720,000 short rows, one stream at a time.

## One machine

`--local` on 8 cores of an overloaded host, 30 million edges, a seed that was not used for tuning. Iterate seconds of two alternating runs.

| Shape | 637f048 | 86fedd6 | Rounds before | Exchanges after |
|---|---|---|--:|--:|
| web | 2.0, 2.3 | 1.6, 1.7 | 44-48 | 12 |
| hashed | 2.7, 3.7 | 3.8, 3.2 | 43 | 12 |
| sparse | 3.3, 3.8 | 2.9, 3.3 | 47-48 | 15 |
| random | 5.9, 4.2 | 4.3, 4.8 | 47 | 14 |

## Wrong guesses

- **A step costs a worker 35 ms.** A sweep took 10 ms and not 5, and publishing 40 to 50 ms.
- **A third of the exchanges means a third of the time.** The late rounds of 637f048 computed only the slow rows, and every step now sweeps and publishes everything.
- **A move whose load overlaps the step is nearly free.** The load is its smallest part.

The later design is in [the cost of a step](fixed-point-step-cost.md) and [the distributed solve](fixed-point-distributed-solve.md).
