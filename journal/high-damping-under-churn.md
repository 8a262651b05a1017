# A PageRank with a high damping, while workers are replaced

## Problem

The stress case has 60 million hashed edges, damping 0.995 and tolerance 1e-9. The oldest of 7 workers is killed with its disk every 6.5 s. It did not finish in 170 s.
[The last entry](slot-replacement.md) blamed the round count. At 34266fcb, that was the smaller cause:

| Run at 34266fcb | Iteration | Rounds |
|---|--:|--:|
| No deaths, 16 shared cores | 25 s | 66 |
| No deaths, 4 cores | 42 s | 140 |
| Deaths, 4 cores | Unfinished after 107 s. Progress fell from 30% to 17%, and from 43% to 24%. | 267 |

- **A takeover lost more than the job had gained since the last one.** A backup was up to 16 tasks old. It was also in the memory of a worker that had just been replaced, and nothing sent it again.
  Such a unit returned to a checkpoint of 32 rounds ago, or to its initial values.
- **What was lost returned slowly.** A closed cycle across units needs 140 hops to halve its error, and hops are slow on busy cores.

## Decisions

| Subject | Decision | Rejected by reasoning, and why |
|---|---|---|
| Backups | A replaced holder gets new ones. Each loss without notice halves their longest interval. | Always frequent ones: 5% of every job |
| Units whose other slot is vacant | Each loss halves the rounds after which a recovery is a checkpoint. | A checkpoint at the first loss: most jobs have only one. |
| Closed cycles | The root solves the slow vertices after an exchange of totals, by components. | A solve without an epoch: the solver cannot check that values stay valid, and replies would follow moves. Polynomial methods: [they fail on long cycles](fixed-point-acceleration.md). |
| The result of a solve | Exact changes of values and of inbound sums | Ordinary changes: a correction is 200 times its residual, so one byte would leave an error as large as that. A second exchange of totals: twice the cost. |
| Selection | By value and residual for the size. It needs no history, so a takeover selects as well as the owner. | The selection of the hops, which drops a set once it is solved |
| Which jobs | Those whose certificate amplifies the residual 32 times | All: [at damping 0.95](unit-sweeps.md) the hops nearly keep up, and the default job has no exchange of totals to spare. |

On this graph a solve gathers 98,000 of the vertices in 11 MB. It took 0.1 to 0.35 s in most cases, and up to 0.7 s.

## Each change's gain

Simulator, 7 workers, 2,000 vertices. The counts are deterministic.

| Damping 0.85, a loss every 6 rounds | Replaced at once | Replaced a round before the next loss |
|---|--:|--:|
| Neither change | Unfinished after 372 rounds | Unfinished after 433 |
| Backups alone | 27 rounds | 32 |
| Checkpoints alone | 33 | 36 |
| Both | 27 | 32 |

At damping 0.995 without losses, two seeds need 375 and 445 rounds without solves, and 28 and 29 with them.

Real processes on 4 cores of a machine with a load average of 40 to 760. Builds ran on the same cores during the runs with a star. Every run is listed; there are fewer than three of most, so only large differences count.

| Version | No deaths: iterate s (rounds) | A death every 6.5 s |
|---|---|---|
| Backups and checkpoints, no solves | 57\* (170) | Unfinished after 142\* (325) |
| Solves, the earlier backups and checkpoints | | 44 (79) |
| Solves and backups | 24 (62) | 43 (80) |
| All three (1bf26333) | 30\* (66), and 49 (55) beside another cluster | 74 (90), 32 (61), 32 (65), and unfinished after 144\* (109) |
| And a solve in every recovery and checkpoint (da042aff) | | 63 (61) |

## Wrong guesses

- **A solve can wait until convergence is seen to be slow.** That takes four steps, and on overloaded cores the next loss came first: the unfinished run had 5 solves.
  With a loss every 2 rounds, six simulated seeds were all unfinished after 25 losses. With a solve in each recovery they take 25 rounds on average.
- **A checkpoint may follow a solve at any time.** With an interval of 0, each began before the epoch had an estimate. Units then skipped their dense tasks against an outdated residual, and the bound stayed at 0.03.
- **Workers that leave together should be vacated together**, since each vacancy restarts the exchange of totals. Commit ba344248 waits up to 10 s for that. With four of 15 simulated workers leaving, and one of those
  1, 1.5 and 2.5 times as slow, the job ended after 19.7, 23.3 and 25.5 s, against 19.7, 23.4 and 23.7 s. The slowest worker's units decide. It was removed.

## The stress cases

On those 4 cores, with a load average of 75 to 230.

| Case | 1bf26333 | da042aff |
|---|---|---|
| A death every 6.5 s, damping 0.995 | Passed in 101 s | Passed in 90 s |
| A death every 5 s from the start of the import | Passed in 48 s, verified | Passed in 41 s, verified |
| A death every 10 s, both jobs | Passed in 53 s, verified | Passed in 59 s, verified |
| Two lost disks after acceptance | Passed in 22 s, verified | Passed in 21 s, verified |
| Repair while a worker joins every second | Passed; repair took 0.9 s | **Failed.** Repair took 0.8 s and the dataset was intact, but the new job ended 25.7 s after the kill, where 25 s are allowed. |

In the failed run, 20 JVMs started on the four cores, and 2 million edges iterated for 13 s. The job also spent 3 s before its import and 4.7 s before its iteration, probably waiting for further workers. It was not repeated.

## Open

- With a death every 3.5 s, a recovery on those cores often outlasted the interval, and 1bf26333 did not finish. Another cluster shared the cores for a part of that run.
- Every loss still exchanges all totals. A receiver keeps one sum for all sources, so it cannot withdraw one worker's part. A worker with a notice could instead send its remainders and its balance,
  once every peer has confirmed that it sends to it no more. That was not built.
- One thread solves, so the largest graphs get no solves. Components are independent, but would need labels to be distributed.
