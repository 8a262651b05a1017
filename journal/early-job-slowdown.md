# PageRank's second and third jobs, and the units of a small share

All runs had 24 pinned one-core workers on 32 virtual AMD EPYC cores that ran nothing else. Commits alternated, and every result was verified.

## A slowdown against a15f75d7

Three runs had shown fe9a154e iterating 9% slower on `graph` at half size, and 12% under `rotating`. Each timed only the first jobs after a new cluster's untimed night.

| Graph | Jobs of a cluster | a15f75d7, s | Later commit, s |
|---|---|---|---|
| `graph` at half size, against ced74f7a | 2 to 5, mean of 8 and 12 | 3.34 | 3.34 |
| Lifted, 320 million edges, against 74d9660f | 2 | 2.64-2.92 | 2.93-3.87 |
| | 3, `rotating` | 2.86-3.08 | 3.36-3.83 |
| | 4 and 6, mean of 6 | 2.52 | 2.51 |
| | 5 and 7, `rotating`, mean of 6 | 2.80 | 2.72 |

**The slowdown is real only in a cluster's first three jobs, and its cause was not found.** Warm workers spend the same time in each kind of task.

| Guess | Experiment | Outcome |
|---|---|---|
| The overload factor, and the least step of 12 hops, from 6f99ec2c | Both switched off, four runs each | Job 2: 2.87-3.01 against 2.90-3.13 s. Job 3: 2.85-3.97 against 3.15-3.54 s. Neither is beyond the scatter. |
| Too few moves | The same runs | Jobs with more moves were no faster. |
| More code to compile | Thread times of four workers on a loaded machine | C2 took 1.7-2.0 s in the second job of ced74f7a, and 1.6-2.0 s in that of a15f75d7. |

A bisection needs about ten clusters for each commit at this scatter. The mapped blocks of c6a62845 are the next suspect. W3 was not measured again.

## Eight units for a small share

A lifted graph of 96 million edges, which is the size of `box`, on three clusters each. Iterate seconds:

| Job of a cluster | 16 units a worker | 8 units |
|---|---|---|
| 2 | 2.13-2.45 | 1.91-1.94 |
| 3, `rotating` | 1.92-2.36 | 1.62-1.89 |
| 4 | 1.52-1.87 | 1.09-1.22 |
| 5, `rotating` | 1.63-2.29 | 1.38-1.59 |

The whole second job took 4.10-4.28 s against 4.21-4.75 s, and the fourth 2.44-2.59 against 3.14-3.32 s. That does not close the 1.32 times of 9d369297 in a second job, which was not measured again.

A worker gets one unit for each 2^20 of work, from 8 to 16. Larger units could be harder to place after a loss, so a unit's work is also limited to 1/2048 of the worker's memory in bytes.
A share with fewer than 16 units then has less than one unit of work for 128 bytes of memory, and tight workers keep their earlier counts.

## A slow link

The tester's PageRank had once taken 1.56 times as long as with the worker killed. Four runs with 74d9660f took 1.25 to 1.39 times, and the worker was excluded after waits of 1.2 to 1.4 s.
A fifth run, with 0f094255 on a loaded machine, **missed the limit again**: 5.4 s against 3.5 s. The fault adds 0.9 to 1.9 s, most of it before the exclusion, and the limit allows about 1.75 s.
Counting all waits for a confirmed slow link, and not only those beyond the tolerated share, changed none of five simulated detection times of 1.2 to 1.5 s. It also made a point import miss its limit, and was not kept.
