# Reassignment in exact-round jobs

**Problem.** With two of 24 workers 3x slow, a barrier run takes almost three times as long. A straggler must lend about 43 of its 64
slices. A k-means slice of 10,000 rows takes 8 to 50 ms, has a cache of 1.5 MB, and takes about 60 ms to rebuild (100 to 300 ms on the
virtual machines below).

**Choice.** Work stealing between a partition's holders, with ownership that persists across rounds. It needs no global view, acts
within the round in which a member slows down, and returns slices by the same protocol.

## Each mechanism, simulated

Virtual seconds for 24 members and 61 rounds, one seed, at `MESSAGE`. A slice takes 3 ms ± 30% and a rebuild 40 ms. The simulator
charges nothing for bytes, which favours `move`, and gives validation no discount, so slack cannot gain in it.

| Schedule | Barrier | Slack only | Reassignment only | Both | Both, always move | Both, always rebuild |
|---|--:|--:|--:|--:|--:|--:|
| none | 12.4 | 12.4 | 12.4 | 12.4 | 12.4 | 12.4 |
| rotating | 34.8 | 35.3 | 13.8 | 13.8 | 13.5 | 14.7 |
| persistent | 35.8 | 36.4 | 13.3 | 13.3 | 13.4 | 13.7 |
| crash | 36.1 | 36.9 | 14.4 | 14.4 | 14.1 | 15.5 |
| one 10x slow | 118.4 | 119.3 | 13.5 | 13.5 | 13.4 | 13.0 |
| a fifth 3x slow | 36.3 | 36.9 | 14.6 | 14.6 | 14.5 | 15.2 |
| 10 s pause | 22.4 | 22.4 | 13.3 | 13.3 | 13.3 | 13.3 |

## Changes prompted by real processes

All are single runs, and the kernel changed between some of them, so no change's own gain in time is established.

| Change | Evidence | Outcome |
|---|---|---|
| Run the slices that no faster member holds first (`26e41c9`) | On 8 workers, two stragglers ended rounds with slices that only the other one held | With the next change, the wait fraction under rotating stragglers went from 0.20 to 0.14 and 0.15, on a loaded machine |
| Grant one slice at a time, and only if it ends before the donor would (`bafce9d`; batches are in `26e41c9`) | On 104 workers, the last task of most rounds was a thief's batch of rebuilds, 300 ms after the median worker | The wait fraction was 0.27 before, without stragglers, and 0.30 after, with rotating ones |
| Count a rebuild at twice its estimate (`MESSAGE`) | Rebuilds still ended many rounds | No gain, removed: iteration took 77.2 s against 75.6 s (104 workers, 20 rounds, rotating). Rebuilds fell from 3.4 to 2.2 s a worker, but gaps between maps rose from 1.9 to 2.7 s and traffic from 16.9 to 18.1 GB |
| Delay a claim by the cost of its rebuilds | Members that were silent for about 0.5 s caused claims whose rebuilds ran past the end of the round | Not measured |
| Scale the probe interval and the timeout with the round | On 300 oversubscribed workers with rounds of 3 to 5 s, a worker sent over 600 frames a round, against 190 on 100 workers. Probes are the suspected cause | Not measured |

## What remains

On the 104 workers the wait fraction is 0.30, against a target of 0.05. The median worker is idle for the last 300 to 700 ms of a
round of 1.5 to 3 s. The last task is a rebuild, a slice that waited for its cache, or a straggler's own. Seeding and the first rounds
also share the links with replication.

"Silent on a healthy cluster" holds in the simulator only. On shared hosts, a worker's speed varies by more than the 20% threshold
from round to round, and 104 workers made about 150 grants a round without injected stragglers.

Not tried: letting an idle donor compute a lent slice as a backup from the cache that it still has, starting handovers from the
forecasts so that they overlap the thief's own work, and smaller caches.
