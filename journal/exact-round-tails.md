# The end of an exact round

**Problem.** On 100 one-core machines, a late k-means round took about 700 ms, of which a worker mapped for 370. [The shared runtime](shared-runtime.md)
blamed a last worker that got its total 40 to 100 ms late.

## That was clock skew

In every round, the same workers got the total "late" by the same amount: the machines' clocks differed by -121 to +171 ms. With each worker's median
offset removed, nine workers in ten get the total within about 15 ms of the median. The 43.1 s of that job then divide into maps 21.5, rebuilds 2.4, tails 11.0 and
reduces 6.1. Traces now use the leader's clock.

The corrected traces showed four causes:

| Cause | Evidence |
|---|---|
| A thief slows down after a large grant, and a slice could move only once in a round | Last tasks were runs of rebuilds of 200 to 280 ms |
| A slow worker ends its maps with the others, and then encodes and sends 1.3 MB at a third of their speed | 20 to 40 ms to encode, against 5 to 10 |
| Clearing the table for the next round competed with the sending for the one core | 10 to 40 ms, after each encoding |
| One root gets its last partial 140 to 300 ms after the others | About one round in four |

The window of map times also never restarted with a new round, although it was written to.

## Options

41 one-core machines under `rotating`, 625,000 points each, consecutive verified jobs of one cluster. Jobs get faster with the JVM's age, so compare neighbours.
All of them clear each row while they encode it, which cut the time in that task from about 0.45 to 0.2 s a job. Seconds of iteration:

| Job | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|
| As before | 37.2 | | | | | 36.3 | |
| **A:** repeated moves, publishing counts as load, the window restarts | | | 35.2 | | | | |
| A, and a minimum lag of 4% instead of 10% | | | | | 34.5 | | |
| A, and standby caches | | | | 34.8 | | | |
| All three | | 37.0 | | | | | 35.3 |

**Choice: A**, for about 1.5 s. Its three parts were not timed apart. The lower threshold is within the noise, and it would move slices between equal workers.

**Standby caches** (9fba9428, removed in 0ef06def) used the wait for the total to map the quarter of each replica that the worker would steal first. I expected
12% from cheaper steals. They took 3.4 s of idle time and cut rebuilds from 2.2-2.6 to 1.6-2.1 s, but the second half of the job took 1.66 to 1.69 times its maps, against 1.59 to 1.66 without
them. `waitFraction` fell from 0.32-0.37 to 0.27 with no shorter job. The probable cause is that they compete with the reduce for the core.

## The late roots

Measured over 20 s of late rounds on 300 machines:

| Suspect | Count | Verdict |
|---|--:|---|
| Collections above 60 ms | 15 of 1,712 | Rare. A typical one takes 10 ms. |
| Stalls of the whole virtual machine above 60 ms, seen by a real-time thread | 22 | Outside the product |
| TCP retransmission timeouts | 10 | Of the right size and number. Sockets also waited on the persist timer, some of them in the machines' tunnels. |

Socket options, with 100,000 points a worker and 100 rounds, in the second job of a new cluster (a few lines, not committed):

| | Iterate s | Reduces s | Reduces above 170 ms, of 97 |
|---|--:|--:|--:|
| System defaults (BBR) | 34.2 | 8.5 | 4 |
| A receive buffer of 2 MiB | 32.1 | 8.0 | 2 |
| The same with Reno (its verification was not recorded) | 32.3 | 7.4 | 0 |

The first jobs had 8, 11 and 9 such reduces. Warm PageRank with hashed ids took 13.4 to 15.7 s with both options (5 runs), and 11.5 to 18.0 s without (10 runs).
A fixed buffer disables the kernel's tuning and is capped at 208 KiB on most systems, so the sockets keep their defaults.

## What remains

A reduce takes about 70 ms even without a stall: four hops, 3 MB a worker, and stragglers among the reducers. With a tail of 70 ms and rebuilds of 65 ms, a round of 370 ms
of maps cannot wait or rebuild for less than about 35%. Hedging every reducer would double the bytes, which cost CPU on these machines, and was not built.
