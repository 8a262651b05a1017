# The exchange of fixed-point jobs

## Problem

On 104 workers (13 machines of 8 cores, at most 34 MB/s a worker) with 390 million edges, barrier
mode waited 79% of the time. A round computed for 10 to 40 ms and took about 110 ms. Every figure
below is a single run.

## Encoding

A version is one byte a value against the previous version, with a shared step for each 32 values.
Snapshots and resends take 8 bytes a value. On 24 workers with 600 million edges, all stage messages
together were 1.41 GB over 21 rounds: 0.11 byte an edge and round.

## Direct links or the grid

| Version | Mode | Route | Iterate s | Rounds | GB |
|---|---|---|--:|--:|--:|
| c92857f | barrier | direct | 5.2 | 39 | 3.1 |
| 44688b5 | barrier | grid | 6.0 | 39 | 4.5 |
| 4e650ac | barrier | direct | 3.1 | 26 | 1.5 |
| 4e650ac | partial | direct | 4.7 | 28 | 1.9 |
| 4e650ac | partial | grid | 2.6 | 23 | 2.6 |
| 4e650ac | partial, grace 30% | direct | 3.4 | 31 | 2.4 |

The grid sends about 1.4 times the bytes in a fifth of the messages. The evidence at this size is
mixed, and the last four runs shared JVMs that were still warming up, in the order shown. Their
traces show about 80 ms a round in the grid and 120 ms on direct links, so the default is the grid
above 64 workers. The crossover itself was not measured.

## When a round starts

The first rule started a round once three quarters of the streams had arrived. It took 46 to 54 rounds
on 8 workers where barrier mode took 38, because a stream that is slightly late delays its changes
by a whole round. A grace period for streams that are about to arrive removed that gap. It landed
together with extrapolation, so its own gain in time is not known.

## When a global round starts

A change that is in flight is absent from the residual estimate. In simulation, the estimate was up
to six orders of magnitude too low on 2,000 vertices, and a graph of 3 vertices took 16 global
rounds. Scaling the estimate by the last miss still gave 12. The root now uses the worst estimate
in a window that covers the staleness, and doubles its wait after each miss. The certificate is
exact in every case, so these misses cost only time.

A checkpoint cost about 0.4 s on the 104 workers, so the default interval went from 1 s to 3 s.
