# How asynchronous PageRank rounds should be

## Problem

With no stragglers, workers waited for 22% to 31% of an iteration, and partial mode was no faster than a
barrier. The guess was that workers which never wait would finish sooner.

## Simulation

The production stage ran in the test harness, in virtual time: 8 million edges on 12 workers, with time in
proportion to counted work. Each worker's speed was drawn again every 300 ms, with a log deviation of 0.25.
Cells are the mean milliseconds of three seeds, just before 0270780.

| Rule | No straggler | One 2x slow, no reassignment | One 3x slow | Work an edge, no straggler |
|---|--:|--:|--:|--:|
| Barrier | 861 | 1,364 | 1,829 | 78 |
| Grace 100% | 882 | 1,310 | 1,159 | 79 |
| Grace 25% | 905 | 1,287 | 1,183 | 82 |
| No grace | 906 | 1,296 | 1,153 | 95 |
| No grace, inputs read once a round instead of four times | 1,051 | 1,510 | 1,237 | 111 |
| No grace, two extra sweeps for each skipped round instead of one | 902 | 1,489 | 1,172 | 94 |
| No grace, no extra sweep | 915 | 1,147 | 1,127 | 96 |

The guess was wrong. A round on older inputs achieves less, and the extra rounds cost what the waits did.
A slow worker gains nothing from sweeping more and exchanging less; commit 0270780 holds that design.

## Real machines

104 workers in the grid under `rotating`, two runs each at 114671b:

| Rule | Iterate s | Rounds | GB | `waitFraction` |
|---|---|---|---|---|
| Barrier | 2.66, 2.15 | 19, 19 | 1.09, 1.09 | 0.74, 0.72 |
| Grace 50% | 2.22, 2.54 | 20, 23 | 1.11, 1.20 | 0.63, 0.66 |
| Grace 10% | 2.54, 2.56 | 32, 52 | 1.41, 1.48 | 0.57, 0.53 |
| No grace | 3.02, 2.50 | 42, 54 | 1.56, 1.64 | 0.49, 0.49 |
| Grace 50% and eager sweeps | 2.99, 3.01 | 27, 29 | 1.40, 1.52 | 0.62, 0.62 |

On 7 workers of one machine, medians of three runs: no grace against 50% took 1.18 against 1.21 s with no
straggler, and on a second machine 1.39 against 1.77 s with one. Eager sweeps took 1.30 s and lowered the
wait fraction from 0.32 to 0.27. The barrier took 1.09 s.

## Choice

Eager sweeps are off. The grace is 50% in the grid and 10% on direct links. It is 100% for up to four
workers, where that was 2% to 7% faster in simulation. A lower wait fraction is easy to obtain and buys no
time. Without stragglers, partial mode at best equals the barrier.
Direct links [later dropped staleness altogether](fixed-point-handover.md).
