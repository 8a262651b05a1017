# Reassignment in fixed-point jobs

## Design

Contributions are combined per worker and per group, so moving one partition changes many streams.
Per-partition epochs would need coverage lists in every aggregate. Instead, a slow worker, a pause
and a crash all start a new view, in which every stream is resent. That makes double counting
impossible with one mechanism. It costs 20 to 50 ms on 24 local workers, and 0.15 to 0.4 s on 104
workers over a real network: about three rounds.

## Wrong guesses

Partitions moved on clusters with no injected straggler, in single runs:

| Rule | 24 local workers | 104 workers, 13 machines |
|---|---|---|
| Under half the median speed for three intervals of 40 ms (commit 38f1178) | 12 to 140 | 456 in 6.8 s; with cold JVMs, 1,400 in 21 s |
| The lag must last twice the load time (commit 44688b5) | not measured | 877 in 11.1 s; cold, 213 in 11.3 s |
| The worker must also be busy 70% of the time, and each view must outlast the last (commit 4e650ac) | 0 | 13 to 37 in 2.6 to 4.7 s; cold, 14 in 9.4 s |

The first guess was that healthy workers run within a factor of two of each other. Compilation,
garbage collection and message handling on the same core all break that. The second was that a slow
worker delays the job. It does not when everyone waits for the network. The last row's times also
include extrapolation. Since that row still has a false change a job, the required lag now grows with
the cluster size, to 0.8 s; that step is unmeasured.

A view change at first recomputed the constant aggregates, which disturbed every converged vertex.
They now carry over.

## What it gains

Iterate seconds on 24 local workers with 90 million edges, two of them 3x slow throughout. The host
was noisy.

| Version | Mechanisms | Seconds |
|---|---|---|
| 38f1178, three runs | barrier | 1.62 (1.52 to 1.93); 1.21 with no stragglers |
| 38f1178, three runs | both | 1.37 (1.33 to 3.09); 1.25 with no stragglers |
| aab24b7 | neither | 1.38 |
| aab24b7 | slack only | 1.86, 1.88 |
| aab24b7 | reassignment only | 1.11, 1.64 |
| aab24b7 | both | 1.59, 1.10 |

Barrier over partial is about 1.2 at best, far from the target of 2.5. Barrier mode itself loses
only a factor of 1.3, since it already waits half of the time on a healthy cluster. A job of one
second and 22 rounds also ends before a lag can be told from noise: partitions moved in only one of
the four runs at aab24b7 that allowed it. Slack alone adds rounds, since the slow workers' partitions
still need their sweeps.

## Streams that outlast a view

Commit 0270780 removed the resend. A stream has one section for each range of target vertices. A section
keeps its targets and values when its inputs change, and sends only added targets and changed values.
Messages of earlier views are still decoded, in order, and a cancelled batch's messages are still sent.
On 104 workers, a job that moved 47 partitions and took 3 more rounds sent 8% more than one that moved none.

A view change still waits for every worker. Prepared replicas and a change that does not block were not built. [A later design](fixed-point-handover.md) replaced the detection rules below.

Detection then went from 200 ms or two load times to 30 ms or half a load time. These failed:

| Rule | Failure | Change |
|---|---|---|
| Under half the median speed | Healthy vCPUs differ by 2x. Up to 46 of 112 partitions moved with no straggler. | Under 0.45, and a slighter lag must last longer |
| The same time at any size | One of two cold workers lost 11 partitions, and the job took 44 rounds instead of 16. | Proportionally longer below 14 workers |
| The same time at any size | On 400 workers, 123 to 257 partitions moved. Iteration took 5.4, 8.0 and 11.4 s, against 5.4 s with a barrier. | 1.6 to 2.5 s above 64 workers; not measured again |
| Remaining rounds from the recent rate | The slow, cheap last rounds made partitions return just before the end. | The mean rate so far |
| Lag by speed | By reasoning: import already gives a slow worker fewer partitions. | Lag by round time |

Iterate seconds on 7 pinned workers of a loaded host, in alternating runs:

| Case | Barrier | Partial |
|---|---|---|
| 100M edges, no straggler, f899434 | 1.67 (1.53-1.93) | 1.78 (1.53-2.67) |
| One worker 3x slow, f899434 | 3.69 (3.21-3.81) | 2.42 (2.13-2.68) |
| No straggler, just before 0270780 | 1.59 (1.55-2.15) | 2.03 (1.86-2.16) |
| One worker 3x slow, just before 0270780 | 3.34 (2.73-3.42) | 2.00 (1.92-2.21) |
| 26M edges, `persistent`, 64d30eb | 1.84 (1.80-2.15) | 1.33 (1.27-2.10) |
| 26M edges, `one-10x`, 64d30eb | 5.30, 6.10 | 2.76 (2.45-3.89) |

With 70M edges at fe4f9ab, two verified runs each took 1.2 and 1.6 s with no fault, 2.2 and 3.0 s under
`fifth-slow`, 2.8 and 8.6 s under `pause`, and 6.5 and 9.1 s under `crash`. Such a job ends before its first
checkpoint, so lost partitions restart from their initial values and the rounds double. The rest of the
loss was not diagnosed.

## The lag on several hosts

The 30 ms rule was tuned on loopback. On 24 one-core machines it fired without any straggler, and lost to the barrier nearly everywhere.
Iterate seconds, medians of three; the two rules ran in consecutive series, each beside its own barrier runs:

| Conditions | 36 ms (3669d20) | Moved | Barrier | 288 ms (fceffb7) | Moved | Barrier |
|---|--:|--:|--:|--:|--:|--:|
| No straggler | 2.2 | 43-153 | 1.4 | 1.7 | 0-13 | 1.4 |
| `rotating` | 2.5 | 57-119 | 2.3 | 2.4 | 14-31 | 2.9 |
| `one-10x` | 3.4 (two runs) | 41-56 | 6.6 (two runs) | 4.1 | 14-18 | 6.4 |
| `fifth-slow` | 3.4 | 86-138 | 2.4 | 4.3 | 69-126 | 3.0 |
| Slow network | 3.8 | 107-133 | 2.2 | 3.3 | 29-47 | 2.6 |
| Slow disk | 4.5 | 70-94 | 3.8 | 3.5 | 0-14 | 3.0 |

The lag is now one tick a member, up to 50. A flat 50 ticks came first, and failed two fault tests, whose small jobs ended before any move.
The barrier still wins four of these six cases. It needs 16 rounds, and stale inputs need 20 to 40, each bound by the network.
