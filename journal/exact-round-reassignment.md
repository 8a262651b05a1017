# Reassignment in exact-round jobs

**Problem.** With two of 24 workers 3x slow, a barrier run takes almost three times as long. A straggler must lend about 43 of its 64
slices. A k-means slice of 10,000 rows takes 8 to 50 ms, has a cache of 1.5 MB, and takes about 60 ms to rebuild (100 to 300 ms on the
virtual machines below).

**Choice.** Work stealing between a partition's holders, with ownership that persists across rounds. It needs no global view, acts
within the round in which a member slows down, and returns slices by the same protocol.

The next three sections describe the first design, up to `f899434`. [The second](#second-design-forecasts) replaced it, and
[the third](exact-round-balancing.md) replaced the second's policy.

## Each mechanism, simulated

Virtual seconds for 24 members and 61 rounds, one seed. A slice takes 3 ms ± 30% and a rebuild 40 ms. The simulator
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
| Count a rebuild at twice its estimate (`0c0902a`) | Rebuilds still ended many rounds | No gain, removed: iteration took 77.2 s against 75.6 s (104 workers, 20 rounds, rotating). Rebuilds fell from 3.4 to 2.2 s a worker, but gaps between maps rose from 1.9 to 2.7 s and traffic from 16.9 to 18.1 GB |
| Delay a claim by the cost of its rebuilds | Members that were silent for about 0.5 s caused claims whose rebuilds ran past the end of the round | Not measured |
| Scale the probe interval and the timeout with the round | On 300 oversubscribed workers with rounds of 3 to 5 s, a worker sent over 600 frames a round, against 190 on 100 workers. Probes are the suspected cause | Not measured |

## What the first design left

On the 104 workers the wait fraction is 0.30, against a target of 0.05. The median worker is idle for the last 300 to 700 ms of a
round of 1.5 to 3 s. The last task is a rebuild, a slice that waited for its cache, or a straggler's own. Seeding and the first rounds
also share the links with replication.

"Silent on a healthy cluster" holds in the simulator only. On shared hosts, a worker's speed varies by more than the 20% threshold
from round to round, and 104 workers made about 150 grants a round without injected stragglers.

Not tried: letting an idle donor compute a lent slice as a backup from the cache that it still has, starting handovers from the
forecasts so that they overlap the thief's own work, and smaller caches.

## Second design: forecasts

In the traces of 800 workers, the median worker idled for 500 ms of a late round of 1,550 ms, and only 110 ms of that was the reduce.
A rebuild took 100 to 300 ms, because it mapped 10,000 rows twice. In barrier mode, one round's map time ranged from 550 to 990 ms
between the 10th and 90th percentile, and a worker's rank changed in every round. Noise, and not the injected stragglers, causes most lag.

`49194e8` changed four things at once, so their separate gains are unknown:

- A slice has half the rows.
- A grant carries the labels, so a rebuild is one map.
- The victim computes from forecasts when all would end together, and grants before the thieves are idle.
- Slices run in descending order of the time at which a thief could finish them.

**Machines** below are 104 one-core workers on 13 virtual machines, with 32 million points, under `rotating`. **Loopback** is 10 workers
with 3 million points, on a host whose load average was 50 to 100; there `rotating` slows a fifth of the workers. All runs have k = 2,000 and
30 rounds. Times are iterate seconds. Answers were compared by inertia only, which was equal in all runs on one input.

### Whole caches or labels

Machines, one run each, in this order. The first two were their JVMs' first full runs, which [are much slower](#warm-up).

| Design | Seconds | Wait | GB | Median idle time in a late round |
|---|--:|--:|--:|--:|
| First design | 50.1 | 0.37 | 15.6 | 220-420 ms |
| Whole caches if the fastest measured transfer is short (`49194e8`) | 53.3 | 0.36 | 19.8 | 200-350 ms |
| The same, threshold 25% instead of 10% | 41.1 | 0.33 | 15.5 | |
| Always whole caches | 39.8 | 0.30 | 20.5 | |
| **Always labels** | 36.2 | 0.25 | 10.0 | 70-140 ms |

On loopback whole caches were faster: 22.5 and 20.0 against 25.7 and 23.8 without stragglers. Under `rotating` the two did not separate
(30.6, a first full run, and 21.8, against 25.6 and 21.7). So whole caches move within a host, and labels between hosts.

Two wrong guesses. The fastest transfer does not predict the others, because single links are erratic. And `35a50ff` measured the
cache size once, before k-means has bounds, so it still sent whole caches (15 to 19 GB a job).

### Threshold and stale caches

Machines, warm JVMs, a stored dataset, at `c39a9a5`:

| Threshold | Thief keeps stale caches | Seconds | Wait | Reassignments |
|--:|---|---|---|---|
| 8% | yes | 25.1, 24.2 | 0.17, 0.17 | 13,800, 12,700 |
| **20%** | **yes** | 28.2 (still warming up), 24.4 | 0.20, 0.19 | 14,300, 9,900 |
| 20% | no | 25.2, 24.8 | 0.19, 0.20 | 11,900, 9,300 |
| 40% | yes | 26.0, 25.5 | 0.25, 0.24 | 6,500, 5,100 |

Halving the reassignments costs 4% of the time, so the threshold stays at 20%. Stale caches were estimated to gain 7%, and gained 2% at
most, which is within the noise. The median worker now idles for 60 to 140 ms of a late round. Rebuilds take another 6% of its time, and
count as work in the wait fraction.

| Later change | Evidence | Own gain |
|---|---|---|
| A fifth of the threshold while a straggler is known, if moves are cheap | Loopback, 3% against 10%: 19.7 against 21.8, but another run at 10% took 18.8 | Not established |
| A slow member ends early (`34ab562`) | Rounds ended while a 10x straggler encoded its sums | Not established |
| A third of the threshold after a late round (`8b790e6`) | A lasting lag under 20% was never corrected | Not established. It about doubled the reassignments on loopback without stragglers. |
| Replicas on different cores of other machines (`ab40c55`) | At 400 workers, each worker's holders had its own core number, and most last tasks ran on core 6 or 7 | None seen. 136 workers, in order: with it 48.6 (cold), without 35.2, with 36.0, without 31.7 |

### Silent members

The probe interval never learned the length of a round, so after 3 s it stayed at its maximum of 1.5 s. It now follows the round.
A claim is sent only once the owner answers from an earlier round, so a wrong suspicion moves no ownership, and backups start without delay.

### Schedules

| Schedule | Simulated, 24 members (barrier) | Its lost capacity alone | Loopback |
|---|---|--:|---|
| none | 12.4 (12.4), no grant | 12.4 | 19.0 to 23.6; barrier 21.6 to 24.9 |
| rotating | 13.5 (34.9) | 13.1 | 25.2, 24.9; barrier 55.6, 59.6 |
| persistent | 13.3 (35.9) | 13.1 | 23.1, 22.4 |
| crash | 14.1 (37.5), with `rotating` | 13.4 | 22.5, without `rotating` |
| one 10x slow | 13.2 (117.8) | 12.9 | 26.2, 21.2, 30.5, 25.4 |
| a fifth 3x slow | 14.6 (36.4) | 14.4 | 24.6 |
| 10 s pause | 14.2 (22.4) | 12.8 | 24.6, 23.5, 22.6, 22.5 (9.5 s) |

The figures are from `c39a9a5` to `8b790e6`. The simulated pause starts after 2 s, when the timeouts are still long for the sake of
replication; 1.1 s of its cost is that one round. In the 30.5 s run, the 10x straggler needed 6.9 s to replicate its input, and
seeding waited for it meanwhile.

### Warm-up

On the machines, a JVM's first full run took 41.0 s and later ones 24.5 s. On loopback, C2 used 10.2 of a cold worker's 39.8 CPU seconds,
mostly outside the kernels. Thresholds 10 to 20 times higher cut C2 from 7.0-8.0 to 2.4-2.6 s, and a cold job on three workers from
32.1, 32.9 and 28.9 s to 27.3, 27.9 and 26.5 s. Excluding the protocol packages from C2 gave 31.7 s. One-thread workers use those thresholds.

### What remains

- A cluster of shared vCPUs is never healthy. Without stragglers, loopback makes 1,600 to 1,700 reassignments and sends 2.2 times barrier
  mode's bytes; the first design made 1,210 larger ones and sent 1.7 times.
- At 400 workers (`e472eb9`) the wait fraction was 0.33, and at 136 it was 0.36 to 0.38. Both ran with the small heaps of `3227064`, whose full
  collections stall a worker for 75 to 100 ms, but their share was not isolated.
- Nothing can be stolen from a straggler until it has replicated its input.
