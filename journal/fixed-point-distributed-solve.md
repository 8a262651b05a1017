# A gathered solve on one worker of each group

## Problem

At 1f13bf8, the root solved the most active 1% of the graph in every fourth step, while all others waited. The three solves of a job with hashed ids took 0.85 s on 100 warm
workers, 3.0 s on new JVMs, and 6.1 s of an 18.9 s iteration on 300 workers.

Up to that commit, `crossGroupExchanges` counted a solve as an exchange, so its 17 to 22 were 15 to 19 steps. That commit counted only steps. `solverRounds` counts the
solvers' own messages, which also cross groups: about 55 rounds a job. Gathering and all control messages together are about a tenth of the bytes of the exchanges.
That broke the field's definition, which includes the solves, and was reverted. This entry's exchanges are steps; the field is 8 to 11 higher.

## Options

| Option | Verdict |
|---|---|
| Label the slow sets, and send each to one solver | Not built. Labels need about as many rounds among the solvers as the solve itself, and the sets then move twice. |
| One solver for each group, a long solve in every fourth step | Needs about 35 rounds a solve, most of them after the sweeps have ended. |
| **The same solvers, a short solve in every step, on vertices that stay gathered (455425e)** | About six rounds, which run beside the sweeps |
| Apply a solve one step later, wholly in the background | Not built. Popular pages are gathered too, and would get values that are two steps old. |

Cells below are steps to 1e-6 of the production stage in the test harness, one deterministic run each. "Web" has 60 million edges on 100 workers. The trials were a few lines each, and
only the chosen rows were committed.

| A solve in every fourth step ends at this share of its first pass | 0.2% | 1% | 3% | 8% | The root's solve |
|---|--:|--:|--:|--:|--:|
| Web | 15 | 17 | 16 | 20 | 15 |

| A solve in every step, to 20% | Web |
|---|--:|
| 1% selected at the second exchange and every fourth after it | 18 |
| The same, and a selection clears the mixing history | 15 |
| 1% selected once, at the second exchange; at the fourth | 29; 22 |
| 2% selected once, at the third exchange; at the fourth | 25; 13 |
| The last, with solves to 35% | 13 |
| The last, without Anderson mixing | 13 |
| The last, with lossless exchanges | 12 |

**The selection decides, not the solve's precision.** One slow set that is left out ends the job at a rate of 0.85. In the first steps, popular pages change most and fill the budget.

| Selection, on 49 workers | Steps for four seeds | Seeds with a second selection |
|---|---|--:|
| Fourth exchange, size 0.7 for each vertex of the graph | 12, 12, 12, 13 | 1 |
| The same, size 1.0 | 13, 12, 12, 12 | 0 |
| Fifth exchange, size 0.7 | 13, 13, 13, 13 | 0 |
| Fifth exchange, size 0.4 | 12, 13, 13, 13 | 0 |
| Fourth exchange, activity over the root of the rank; over the rank | 13, 12, 12, 13; 13, 17, 16, 14 | 0; 4 |

Commit 615aa98 selects at the fifth exchange, with size 0.6. On 50 machines a selection added 150 to 300 ms to its step, which is more than a step without a solve.
The size is relative to the vertices because the graph with 6 edges a vertex took 14 steps and three selections with 2% of its size, and 12 steps and one with 4%.

## Result

| Graph | 1f13bf8: steps + solves | 615aa98: steps | Solver rounds |
|---|---|--:|--:|
| Web | 15 + 2 | 13 | 51 |
| cnr-2000, 64 workers | 17 + 3 | 14 | 47 |
| The same two with `group-rounds=1` | | 14; 18 | 51; 67 |
| 6 edges a vertex, 49 workers | | 13 | 55 |
| No locality, 16 workers | | 14 | 55 |
| cnr-2000, 16 workers, damping 0.99, tolerance 1e-9 | 120 in all, at fb4d6d4 | 101 | |

800 simulated workers took 13 steps at 03e9d5b.

## Wrong guesses

- **A one-process model would choose the design.** Its graph came from the generator of 637f048, whose slow sets are easy, so every variant took 10 to 13 steps. The production stage then took 18.
- **A step whose estimate rises shows that acceleration failed.** A correct solve raises it too. At damping 0.99 the pauses grew to 64 steps, and the job took 228. Three steps without a new minimum
  now count as a failure: 100 steps.
- **Solvers can stay once they are chosen.** A solver that became a straggler made each of 11 steps 100 to 200 ms longer, and its job took 5.5 s against 2.9 to 3.8. Solvers now move to another column.
- **Running solver tasks beside the sweeps, on another thread, shortens a step.** Warm jobs took 3.0 to 4.5 s against 2.9 to 4.4 s, leaving out one of 5.9 s with moves. Not kept.
