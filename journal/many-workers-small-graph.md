# A small graph on many workers

## Problem

`bin/benchmark scale` on 250 workers of one 32-core machine took 59 s for PageRank against 26 s in 9d369297, with 518 sockets a worker against 74.
Each worker has 40,000 edges, so all its time is fixed cost in a cold JVM. The machine was busy with other work, and each row below is one verified run.

## Sockets

I suspected the iteration: direct routes, and the substitutes of slow relays. A log of each new connection showed that it opens 6,000 to 9,000, and the import most of the rest.
`reassignment=false` changed neither the sockets (319 against 335) nor the time.

| Each row adds to the previous one | Median sockets | Import s |
|---|--:|--:|
| Idle workers connect to all others during `parse` | 518 | |
| They do so only if there will be a range for each worker | 335 | 18.5 |
| Above 32 workers, a range has at least 16 MiB (276338fc) | 133 | 13.1, with fewer compilations |

A first rule, 32 KiB for each pair of workers, left over 100 ranges, and each repeated task opened as many connections again. The present one changes nothing
from 400,000 edges a worker. The scheduler still has a connection to every worker.

## Compilers

The iteration was as slow with few sockets. Per-thread CPU time showed that the compilers had half of it, and a profile that 13% of the event loop
matched `CompileThresholdScaling` patterns, once for each overflow of a method's counter.

32 workers on 4 cores, 1.25 million edges, in seconds:

| Options | Import + iterate | C1 + C2, a worker | MiB |
|---|---|--:|--:|
| 9d369297, two runs | 10.2 + 11.1, 9.8 + 10.8 | 2.0 | 82 |
| Those of a worker with its own core, two runs | 13.4 + 24.7, 13.1 + 22.7 | 3.0 | 93 |
| Without the early compilation of network code | 10.4 + 16.8 | 2.0 | 83 |
| Also without the replay of recorded profiles | 8.5 + 20.0 | 1.2 | 83 |
| The same with ten times the C1 thresholds, as oversubscribed workers had | 7.0 + 22.8 | 0.6 | 75 |
| **Instead, C1 without profiles of branches and types** (2ec3352a) | 6.8 + 15.9 | 0.9 | 78 |

The last options now apply above four workers a core. k-means of a million points took 45 s with them against 62 s, and 60 million edges on 18 workers 22.7 against 27.1 s.
In both, compute threads used a third more CPU time, so a long job may lose. With only C1, 40 workers took 33 s, against 31 s with these options, but k-means needs C2.

125 workers on 4 cores have the density of 1,000 on 32. With an eighth of the input, PageRank took 37 + 178 s before these options and 36 + 102 s with them,
and k-means 10 + 217 and 8 + 126 s. Such workers run at nice 19, so any other load starves them: 500 workers on the busy machine reached round 14 in three minutes.

## 1,000 workers

Two runs on the idle machine, with 10 million edges. The cluster started in 34 s. At 6d09f71c, PageRank was refused after 54 s: the import's scheduler encoded the same results and locations once for each worker, which filled its heap of 63 MiB. An update of 4 KiB or more
is now one shared buffer (949c73a0). The import then took 115 s, with 29 GiB still available. That run was stopped 40 s into the iteration, and k-means did not start, so neither job is verified at this size.
The leader declared the first scheduler down for its missing heartbeats, as it had among 500 workers, and a successor finished.

## Messages

A worker sends 63 frames a round among 32, where 9d369297 sent 14. None of these changes was kept, since each alters the timing of a protocol for a gain within the noise.

| Change | Frames a round | Iterate s |
|---|---|---|
| 48 workers on 2 cores: one status in flight on each link until the first index, round trips of up to 2 s in the pacing, and link timers that stretch when they fire late | 134 to 110 | 96 to 91 |
| 32 workers on 4 cores: half of a takeover's delay precedes the first probe | 76-81 to 68-71 | 23-25 to 21-23 |
