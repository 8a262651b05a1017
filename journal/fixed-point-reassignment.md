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
