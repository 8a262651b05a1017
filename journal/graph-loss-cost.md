# What a lost worker costs a graph job

## Problem

Under `preemption`, PageRank's iteration on 250 machines took [167 s instead of 62](page-time-table.md), with 7 global rounds. With a loss every few seconds, a job on busy cores did not end.
A review (model) blamed the exchange of totals at every vacancy, intervals that only shrink, and recoveries that the next loss discards.

## The limit

A loss with notice needs one transfer of the worker's state. A loss without notice needs one exchange of totals, about three steps, because a receiver keeps one sum for all sources and cannot withdraw a part.
The benchmark's burst has both kinds and removes a tenth of the capacity. A 17-round job that meets it halfway therefore needs at least 1 + 3/17 + 0.05 = 1.23 times as long.

## Decisions

| Subject | Decision | Rejected by reasoning, and why |
|---|---|---|
| A handover | A fence with every worker, then the leaving worker drains its changes (`Departures`). | Only changing the routes: an early remainder is thousands of times the tolerance, so the final certificate would fail and the job converge twice. An epoch without totals: it is a barrier for each of 19 workers, and still needs the fence. |
| A leaving root | Its completion amends the epoch on every worker. | Amending at the request: a worker that has not started the epoch would get other relays than its group, and the counted exchange would never end. |
| A replaced slot | The new holder takes the other one for the owner, unless a loss has outdated the epoch. | An epoch, as before: 250 workers nearly always have a vacancy, so many notices cause a replacement. |
| Two leaving holders | The lower slot gives way, and its vacancy brings a replacement. | A new grid, as before: about 20 s, and a departure makes the overlap longer. |
| Backup interval | 16 tasks, halved for each recent loss. The half-life of a loss is 16 rounds. | The square root of cost times mean interval: one early loss would already give a backup in every task. |
| A unit whose other slot is vacant | A third worker keeps its backup. | Checkpoints in recoveries, as before: they write ids, and commit only if the recovery completes. |

## Measurements

**The benchmark's schedule in the simulator.** 50 workers in five pools with the real coordinator, 600 units, and tasks slowed until the job takes 60 s. Half a pool goes between 32 and 55 s, and one more worker every 40 s,
which is five times the benchmark's rate for each machine. Three in four have 30 s of notice. All results were verified. Simulated tasks cost the same whatever their size, so bytes and caches do not show.

| Timetable | Before, s | After, s | Bytes of totals before, over the undisturbed job | After |
|---|--:|--:|--:|--:|
| No loss | 60.7 | 60.4 | 1 | 1 |
| 1 | 96.1 | 78.9 | 5.5 | 2.2 |
| 2 | 91.9 | 78.1 | 4.6 | 2.2 |
| 3 | 110.9 | 80.6 | 5.0 | 2.2 |
| 4 | 96.4 | 76.3 | 5.6 | 2.2 |

The ratio fell from 1.51-1.83 to **1.26-1.33**, against the target of 1.3. The changes were not timed separately here. `DepartureTest` shows that of the fence: handovers add no exchange.

**A loss about as often as a recovery**, in `FrequentLossScenarioTest`:

| Version | Seeds that failed | Rounds of the jobs that ended | Their losses |
|---|---|---|---|
| Before | 5 of 16: a second attempt, or the bound rose eightfold | 34 to 61 | 11 to 39 |
| A third worker's backup, sent with the publication; no checkpoints for losses | 6 of 12 | 22 to 48 | 6 to 21 |
| And one in flight to a dead worker blocks no other | 3 of 20 | 24 to 39 | 6 to 19 |
| And a new owner passes the backup on before it opens the unit | 2 of 24 | 22 to 41 | 6 to 19 |
| And lost backups are replaced before all other tasks | 0 of 30 | 24 to 43 | 6 to 22 |

The second and third rows did not count a second attempt as a failure.

**Processes.** Seven workers on four cores of a loaded machine, 60 million hashed edges, and the oldest worker killed as often as the script could replace it, every 3 to 5 s. One run each, so only the trends count.

| Version | Outcome |
|---|---|
| Departures only, two runs | 27% and 25% of the iteration after about 55 s. In the second, the bound rose from 0.30 to 1.19. |
| Third workers, with checkpoints in recoveries | Certified after 77 s and 23 losses, as the script's time ended |
| Without those checkpoints, and with ordered copies | Complete after 66 s. The bound once rose from 4e-4 to 0.04, which led to the last three rows above. |
| The same with debug logs | Bound 7e-5 after 46 s, when the run was stopped. Five recoveries in a row gave no certificate. |

## Wrong guesses

- **Discarded recoveries prevent progress.** Most recoveries completed, in 1.5 to 3.5 s. But three of seven slots were vacant, so most units had no backup, and a loss returned them to their initial values.
- **Keeping the survivors' publications would save a recovery.** In the logs, survivors had published after about 1 s. The last publication came after 2.5 s from a worker that had just joined, whose JVM was cold and which first had to copy blocks.
  Kept publications would not shorten that, so they were not built.

## Open

`FaultCostTest`, `FixedRoundsLossScenarioTest` and `GraphImportFaultScenarioTest` show these. The simulator has no shared cores, so frequent joins have no test. A worker that it slowed 30 times halfway through a small import added only 0.4%, so that tail has none either.

- **The next loss still restarts an exchange of totals.** Values now survive that, but no task runs while every takeover takes longer than the interval between losses. The final certificate needs one complete exchange in any design.
  Tasks on the old inbound sums would stall at the error of the lost units.
- A loss during the final snapshot repeats it. The lost worker's blocks are usually among the missing ones.
- With `--sync barrier`, a vacancy after a notice still starts a recovery.
- A loss ends the attempt of `--rounds`. Continuing needs all units at one round, and so another copy of the values on both holders, which admission does not count.
- Replacements for the workers that an import has lost get no slot. On `page`, one would copy 3 GB during an iteration of a minute, to add 0.4% of the capacity.
- With a join every second, `repair_starvation.py` passed with almost no margin. Its job of 20 s spent 4 s outside its stages, and 11 s in an iteration beside starting JVMs.
