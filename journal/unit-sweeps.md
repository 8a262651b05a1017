# A unit's tasks, and what they send

## Problem

The eager runtime needs a unit that any holder can continue from its vertex state, on a mapped block, with 512 million edges a worker.
It also needs a treatment of slow modes without lockstep. Anderson mixing and the gathered solve both needed every worker in every step.

`io.stagger.worker.fixedpoint.unit` has the code, and [a later entry](unit-data-path.md) revises its positions, encodings and costs. *Model* figures come from one process that runs those classes for 12 workers of 16 units in virtual time,
to a certified 1e-6. Links are drained every half step, and a frame takes 0.06 steps. The counts are deterministic. `web` has 20 million edges in crawl order.
Times are thread CPU time on a 2.1 GHz Xeon under a load of 25 to 55 on 32 cores, where equal work varied by 50%, so only neighboring figures compare.

## Decisions

| Subject | Decision | Reason |
|---|---|---|
| State | Values and inbound sums. A task publishes all that it has changed. | A move needs no published values, and the unit stores none. |
| Positions | A source merges its units' far targets with a bitmap, in stripes of at most 2^23 vertices | Stripes are the parallel tasks and the locks. It takes 1.3 to 2.5 ns an edge. |
| A unit on its standby | Sends local indexes, from an index of its own | It needs no list at any receiver, so it also works when the home slot never started. |
| Accumulators | float64 | One class serves changes and minima, and a job's values may have any scale. |
| Changes | One byte each in blocks of 16, dense, with a bitmap or with gaps | A change below a quarter of the mean residual of an edge stays with the remainders. |
| Totals | Kept by unit, and combined in unit order when they are sent | A job with tolerance 0 needs equal rounding in every round. A repeated task also counts once. |
| First totals, and moves before them | Five bytes a value | On four workers, that is 19 MB of totals and not 30, beside 81 MB of changes. The measured error travels with each section, and is added to the residual. |
| Rounding depth | Each section of totals carries it | The unit count is a valid bound too, but raised the least tolerance from 4e-12 to 6e-11 at 12,800 units. |
| Jobs that are neither linear nor monotone | Rounds of totals | A combined contribution cannot be withdrawn. `isContraction` lost its effect. |

## Slow modes

A closed cycle across units loses only the damping factor in each hop. It needs about 55 hops, while the other vertices need 12 steps.

From its fourth dense task, a unit selects the vertices that changed six times as much as the others for their size, and drops those whose near edges leave the selection.
That is 4 to 5% of the vertices of `web`, with 0.5% of the edges. A sparse task pushes their residuals, and their far rows travel as *urgent* sections, which are drained by flag.
A dense task also publishes the slow vertices' changes as urgent. Otherwise a residual that had reached a dense task would stay on the slow path.

Dense steps in the model, and in parentheses the elapsed steps, which include sparse tasks and waiting:

| | `web` | `web`, damping 0.95 | cnr-2000 | cnr-2000, damping 0.95 | `web`, frames take 0.5 steps |
|---|--:|--:|--:|--:|--:|
| Dense tasks alone | 42.6 (43.0) | | 27.2 (27.4) | 89.8 (90.5) | 66.0 (66.7) |
| **With sparse tasks** | 12.1 (13.5) | 19.4 (30.6) | 15.0 (18.7) | 35.5 (52.1) | 15.7 (37.1) |

Each row below changes one thing in some version of that design:

| Change | `web` | cnr-2000 | Kept |
|---|---|---|---|
| One or three sweeps a task, against two | 19.1 and 10.7, against 11.7 | 20.3 and 10.4, against 12.3 | Two. A sweep is a quarter of a task. |
| Sweep each tile of 1,024 vertices twice in a row | 13.0 against 12.0 | 15.9 against 14.2 | No. The cached sweep was no faster. |
| Selection ratio 2, 4, 8, 16 | 11.9, 11.7, 11.9, 12.1 | 10.5, 12.3, 14.7 | 6. At 2, the sparse tasks of cnr-2000 cost 11 steps. |
| Keep vertices whose edges leave the selection | 10.6, but 16.7 steps of work against 14.3 | 11.5 against 13.2, with more work | No |
| An urgent pass after every task, or every 0.2 steps | 14.3 and 13.5 steps of work | 18.7 and 17.0 | The scheduler limits them. |
| Reuse the selection while new candidates have under 10% of the activity | 2.6 extractions against 9.0, at equal steps | 4.3 against 9.0 | Yes. A task went from 10.0 to 8.6 ns an edge, together with a separate pass for the norms. |
| Derive slow residuals from the last sweep, and pull no rows | 12.1 against 12.1 | 15.0 against 14.9 | Yes. It saves one of three reads of the block. |
| Fresh aggregates for ten steps, against constant ones | 11.3 against 12.1 | 15.0 against 14.9 | Yes, for graphs without locality: always fresh ones took 12.6 steps against 23.3. |
| Always fresh aggregates | 33 against 20 at damping 0.95, in equal time | | No. The slow cycles then disturb every vertex. |
| Over-relax the first sweep by 0.2 | 11.0 against 12.1 | 13.1 against 14.9 | No. Above 0.08 it can diverge on a cycle. |

**Extraction was not built.** Its model counted 10 steps, but not the 16 rounds of label propagation, each of which is a hop. It would replace 55 fast hops by about 28,
and add units with their own maps, moves and recovery. It is the next thing to try where a hop takes more than 0.2 steps, as the last column shows.

A single solver for all slow vertices would need no labels and about 12 hops. Units would send it their slow edges and urgent rows. It would return the inflow of each target, with an equal credit
for the row that it has served, so a stale copy of the edges could only cost time. At 187 million edges it would receive 20 MB and push a million edges 15 times in each round: about 3.5 s by arithmetic,
which is no less than 60 paced hops. It needs several solvers, and so the labels.

In barrier mode, the root decides for all units whether a step is sparse. When each unit decided, nearly every step waited for some dense task: 29 steps of time in the model against 16,
and 5.0 to 5.3 s against 3.2 to 3.7 s on four real workers.

## Real runs

Iterate seconds on a stored `web` graph of 80 million edges, on four warm one-core workers, alternating with the lockstep runtime, which commit 15800a80 still has.

| Job | Lockstep | Eager |
|---|--:|--:|
| PageRank | 2.8-3.1 | 2.4-3.0 |
| PageRank, damping 0.95 | 4.9, 5.0 | 3.6, 4.6 |
| `--sync barrier` | 3.0, 3.3 | 3.2-3.7, in a later series |
| `--rounds 10` | 1.9, 2.1 | 1.9, 2.0 |
| `bfs` | 2.3, 2.9 | 1.8, 3.0 |

A first job is slower. With `--local` on four cores, three alternating runs against 9d369297 iterated for 0.56-0.62 s against 0.28-0.36 s on 80,000 edges, 1.2-1.3 s against 0.8-0.9 s on cnr-2000,
and 1.6-1.7 s against 1.1-1.3 s on 20 million edges. C2 took 40% of the CPU time of the last, for many short loops that it compiles twice each. C1 alone took 1.2-1.5 s.
Excluding all but the kernels from C2, lower thresholds and less unrolling each changed the time by less than its scatter.

## Checkpoints keep their ids

A checkpoint of values alone would save nothing for dense ids, half for hashed ones and six sevenths for URLs. But `job result --round latest` must then join them with the dataset,
in a lease that pins it, in the coordinator or in every client. That was not built. Commit 90cb6a94 has the block format, `ValueCheckpoint`.

## The kernel

Sweeps copy a tile of rows from the mapping to arrays. That costs 0.13 to 0.18 ns an edge, and keeps segment accessors, which are slow before C2, out of the loops.
A row's last one to three edges select the identity by a mask, so one branch-free kernel serves every `combine`.

| One sweep of `web`, best and median of 21 | ns an edge |
|---|--:|
| **int16 differences, masked indexes** | 0.95, 1.66 |
| The same without a dependency between rows | 0.95, 1.70 |
| The same through `Unsafe`, without index arithmetic | 0.86, 1.36 |
| The prototype's padded 16-bit rows | 0.85, 1.38 |

On four real one-core workers with 20 million edges each, the sweeps were 19% of a worker's samples, adding to accumulators 12%, array copies 8%, far rows 5% and the event loop 13%.
No single part is left whose removal would gain a fifth.

At the size of a page-level worker, 830,000 rows into 50 million accumulators took 10.4 ns a row, or 1.1 ns an edge. float32 accumulators took 10.2 ns.
Adding 32 units stripe by stripe took 4.9 ns, before the cost of logging their rows. That would save about 4 ns an edge in a whole job, and was not built.

## Wrong guesses

- **The sweep is the cost.** It is a fifth. The exchange's passes over rows miss the cache, and the sweep does not.
- **The dependency between rows limits Gauss-Seidel.** Removing it changed nothing.
- **A standby's explicit indexes are cheap.** They were decoded again in every hop, which took 9% of a real job in which 30 units had moved.
- **Hubs make the selection slow.** Counting in-edges in a vertex's size changed neither its time nor the steps by more than 4%.
