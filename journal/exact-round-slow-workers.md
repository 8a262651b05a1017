# Slow workers at the end of an exact round

**Problem.** At the share of `page` on 32 noisy machines, about six were over twice as slow as the rest at any time. The trace showed two ways in which all waited for them:

| Cause | Evidence |
|---|---|
| A slow worker starts maps just before its peers are idle, and a running map cannot move | The first five rounds ended 1.3 to 4 s after the median worker. One worker began a map of 2.4 s while its peers needed 0.8 s for one. |
| It relays the updates of its group | Only two of a group could give up their roles, in slot order. Workers that were 2.5 to 5.3 times as slow kept theirs, and one group got its updates 0.4 s after the other. |

## Stealing

Simulated seconds on 32 workers, as means of four seeds. Map times follow the trace, two workers are three times as slow in turns, and all others vary. Bytes cost nothing.
"Large" has four threads and sends whole caches. "Small" has one thread, and a late rebuild costs about four maps. Their maps alone need 145.6 and 38.9 s. The harness is not in the repository.

| Change | Large | Small |
|---|--:|--:|
| None | 182.0 | 47.4 |
| A thief asks earlier, by one map of its victim | 180.4 | 47.1 |
| No minimum gain if the victim is 1.4 times as slow | 180.3 | 44.7 |
| Both | 173.6 | 44.6 |
| Both, at 1.2 times | 172.7 | 44.2 |
| Asking earlier, and half the minimum gain for all | 173.8 | 45.0 |
| **Both, with the two guards below** | 175.2 | 45.1 |

A lower minimum for all gains as much, but [lets slices oscillate](exact-round-sharding.md) between equal workers. Without a minimum, a slow worker took back slices that it had just given away,
so a return to a slow home needs one. And a thief that has not yet timed a rebuild adds the minimum to its estimate: its guess can be 13 times too low.

## Roles

If workers have several shards each, up to half of a group gives up its roles, from a slowdown of 1.6. In the next run on 32 other machines, no worker that had been over 2.1 times as slow kept a role,
and a late round's updates arrived 0.3 to 0.9 s after the last sums, against 0.6 to 1.3 s. `waitFraction` was 0.16. **The hosts and the kernel differed, so that is not this change's gain alone.**

Noise now also moves the roles of some healthy workers. A new root asked for its total only when the first sum arrived, and some roots ended 0.5 to 0.9 s late. It now asks when the round starts, which is not timed.

## Costly rebuilds

Four tests charge 40 ms for the first map after any move, against 3 ms. The one that limits the time now passes: 2.44 s against 2.60, where it took 2.58 to 2.98 s over five seeds.
It balances in the first rounds, when moves are free, and then moves nothing.

The other three limit how many slices return to a recovered worker, and are still expected to fail:

| Test | Returns | Limit | Stall to meet it, by arithmetic | The job takes |
|---|--:|--:|--:|--:|
| Five rounds after a slowdown | 16 of 44 | All but 7 | 0.8 s | 4.7 s |
| Two rounds after a slowdown | 8 | 45 | 1.5 s | 2.0 s |
| Eight rounds after a pause | 27 | Over 50 | 1.0 s | 5.8 s |

The worker already takes back as many as fit into its idle time, about three in a round of 0.2 s. The missing ones cost the others about 5 ms a round, so a faster return would pay after 150 rounds or more.
Valuing a return at the time of a plain map gave 23, 8 and 38 returns, and made all three jobs slower. Sending k-means' bounds instead was not built: by an estimate, they cost a slow sender
on separate machines as much as the map that it gives away.

## Against 9d369297

| k = 2,000 x 128, seconds | 9d369297 | Now |
|---|--:|--:|
| 125 one-core machines, first job; `waitFraction` | 60.9; 0.24 | 65.7; 0.25 |
| The second job | 52.3; 0.20 | 52.3; 0.17 |
| Two pinned workers, 700,000 points, a loaded machine: first jobs, without a warm-up | 39.0, 35.7 | 47.1, 41.1 |
| Later jobs | 34.9, 30.0, 25.8, 26.0 | 30.6, 28.6, 27.7, 24.2 |

On one machine both builds ran at once on different cores, which were then swapped. No run had injected stragglers, and the local results were not verified.

The reported 39 to 44% of waiting did not repeat. What is slower is a JVM's first job, outside this runtime. On 125 machines, seeding took 6.3 s against 4.4, and maps 45.1 s against 41.1.
One root now replays the seeding, so that 1.3 s count as waiting which counted as computing. Locally, the first full pass took 5.7 s against 2.9.

## What stands in the way of 15%

A late round of 3.7 s has 0.2 s for the model's index, 2.5 s of maps, 0.4 s until the last map and 0.5 s for the exchange. The exchange alone is 14%, and needs every update before any map.
A worker that has just become slow still has its roles for one round.
