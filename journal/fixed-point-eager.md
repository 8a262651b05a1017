# The eager fixed-point runtime

## Problem

In lockstep, every exchange waited for the slowest worker, and a move rebuilt streams and cleared the mixing history. So nothing moved, and under rotating stragglers
partial mode was 1.0 to 1.1 times as fast as a barrier. The parent of commit 365cba73 has that runtime. [A unit's tasks](unit-sweeps.md) has the arithmetic of the new one; this entry has its protocol.

## Decisions

| Subject | Decision | Rejected |
|---|---|---|
| Index maps | A target list precedes its first section on each link. A relay merges the lists that it has at its first counted exchange, and passes others on. | Deriving all maps on both holders and both columns first. It doubles the set-up for the few units that move, and a joiner or a dead sender needs a protocol of its own. |
| Standby | Opens a block when the unit first arrives | Opening all: 3 ns an edge, on every job |
| Ownership | The two holders compare claims at the start of an epoch. Within it, only the state message transfers a unit. Other workers have hints, and a holder forwards. | A versioned table in the group. A move in flight to or from an excluded worker left units with no owner or two. |
| Epochs | Totally ordered, and the starter is the root. Only the root starts a planned one. | Merging concurrent epochs, as the prototype does. A commit needs one root. |
| Return of a paused worker | No epoch. "Excluded" only means that no one waits for it, so it recalls its units at once. | An epoch for each return, which costs two steps |
| Exactly once | Coverage counts end the exchange, and sums of random tokens check it | Counts alone. Two holders of one unit could each cover half of the destinations. |
| Takeover | From a backup on the other holder, at doubling intervals | A copy in every second task: 5% of the prototype's time |
| Other jobs | Barrier steps, `--rounds` and jobs that are neither linear nor monotone are epochs of one task a unit | A second runtime |
| Acceleration | Anderson mixing and the gathered solve are gone | Both need every worker in every step. Sparse tasks reach the same 12 dense steps. |

## Each mechanism's gain

Iterate seconds for 100 million `web` edges on four warm one-core workers, median and range of three alternating runs. The machine had a load of 55 to 75 on 32 cores,
so only figures of one series compare. With one worker of four 3x slow, perfect balance would take 1.2 times as long.

| Series | No straggler | One 3x slow |
|---|--:|--:|
| Eager tasks without moves (`reassignment=false`) | 2.68 (2.46-2.96) | 7.87 (7.77-9.07) |
| With moves after any 50 ms of slowness | 3.01 (2.55-3.87) | 3.73 (3.61-4.62) |
| A later series: the present runtime | 3.59 (2.98-3.70) | 4.34 (4.14-4.53) |
| The same series: `--sync barrier` | 4.57 (3.91-4.66) | 9.80 (9.26-11.54) |

So moves give a factor of 2.1, and eager tasks alone give nothing: they ran 22 rounds and not 12. Without a straggler, 22 to 64 needless moves cost 12%, which led to the present rule, with none.
The straggler then costs 21%, a barrier takes 2.3 times as long under it, and 1.3 times without it. The bypass of a slow relay and the group's combining were not timed alone.
None of this was measured at the size of `graph`, and the runtime is far from 2.5 times as fast as the lockstep barrier.

## Separate machines

The first run on 50 one-core machines, with 3.75 million edges each, was twice as slow as the release: 12.4 s against 6.9 s under rotating stragglers, and 14.4 s without.
The simulator and loopback had hidden both causes.

| Cause | Evidence | Change |
|---|---|---|
| A message costs 0.4 ms of a core, whatever its size | 22,000 messages a worker, where 60 hops on 25 links need 1,500. Half were acknowledgements. | One acknowledgement for 16 frames. A sender keeps to its receiver's hop, and a status travels alone only after ten hops, except toward the root. |
| Tasks that share a core with the network look slow | 4,139 moves of 800 units without a straggler, and half of all bytes. `reassignment=false` took 9.5 s. | A worker must lose half a step, and twice as much after each brief episode. |
| A barrier's step had claims, statuses and a second reduction | 125 messages a step, and 0.27 s | Steps keep their owners and carry the aggregates: one frame a link. |

After the first two changes, single runs on those machines gave:

| Run | Iterate s | Messages a worker | Moves |
|---|--:|--:|--:|
| 8 hops and 2 flushes a step | 7.0, 7.8 | 4,600 | 1,100 |
| The same under rotating stragglers; the release took 6.9 | 6.2 | | |
| The same with `reassignment=false` | 6.5 | 4,000 | 0 |
| 4 hops | 7.2 | | |
| **4 hops and 1 flush**, now the default for such shares | 4.9 | 3,200 | 1,398 |
| 2 hops, 16 when idle, and 1 flush | 5.3 | | |
| 8 hops and 2 flushes in groups of 10 | 5.6 | | |
| The same rates in groups of 25, with hashed ids under rotating stragglers; the release took 5.3 | 13.7 | 8,600 | 1,470 |

In the last trace, workers with few units had short steps and so sent often, and a few receivers did nothing but hops while the others waited. Steps now have one length for all workers,
and a receiver slows its hops when they take a quarter of its time. Those two changes were not measured on separate machines, and neither was the barrier's.

## Wrong guesses and defects

- **Changes in flight are a small part of the residual.** While slow cycles converge, they are most of it. A graph of three vertices failed 11 certificates. Statuses now carry the residual sent minus that received.
- **A relay without totals has nothing to send.** It could drain early changes into the frame of totals, where they would have entered a certificate. A review found it, and `CombinerTest` has it. Receivers now reject such a frame.
- **A pause is a slowdown.** One long task marked a worker as slow, it gave away its units, and no task measured it again. One task now counts with a bounded delay.
- **Deferring placement changes is harmless.** It also deferred the answers to probes, so a worker in a long `createJob` was excluded.
- **A loss needs an early checkpoint.** With backups it does not, and each cost a global round.
- **Fresh aggregates always converge.** With changes in flight, a cycle of two vertices stalled for 32 rounds. They now become constant after 12.

## Left to try

- The first and the last counted exchange are a fifth of a job on four workers, and more on separate machines. A unit could start on the totals that it has.
- A second paused worker in a group shares units with the first, so the job waits. A third holder, or standbys within subgroups, would lift that.
- A constant of 1 MiB for each link chooses the message rates. The cost of a message is outside the process, and was not measured at run time.
- Units still move once or twice without a straggler on those machines, whose processors differ by up to a factor of 2.
- Jobs that are neither linear nor monotone still run in lockstep, with moves. Receivers would have to keep each source's last values.
