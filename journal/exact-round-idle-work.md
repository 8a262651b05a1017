# Work for the wait between two exact rounds

**Problem.** On 250 machines (ac3dc45d), k-means took 137 s, of which a median worker mapped for 66. A late round took 3.0 s:

| Part of a late round | Seconds |
|---|--:|
| A median worker's maps, with 0.1 for the index | 1.6 |
| Until the last map ends: unequal starts, slow workers, and their grants | 0.7 |
| The two levels of the reduce | 0.2 |
| The updates' way back, about 80 MB a worker | 0.35 |
| Assembling the model | 0.1 |

**Roofline.** A worker sends 3.6 GB, which costs about 33 core-seconds there. With 241 of compute threads and 33 of other threads, four busy cores would need 77 s.
So the waits are latency and tails, not capacity. The maps cost 660 core-µs a point, and 640 on 32 machines: 2,000 points a centroid prune about as well as 256.

## Options

| Option | Outcome |
|---|---|
| Start maps on the centroids that have not moved | Not built. Nearly all move in every round. |
| Decode and index each shard on arrival | Not built. It hides at most 0.2 s a round, on the same idle cores as the choice. |
| Coarse updates, and exact rows on demand | Not built. By an estimate, 6 bits a value leave 3% of the points undecided, whose rows outweigh the saving. 10 bits halve the bytes, for a second protocol. |
| Moved points as float16 instead of sums | Not built. A row of one point already takes 19 bits a value. |
| **Idle threads renew the bounds that the next model will break** | Chosen. It uses any wait, whatever its cause. |

Most bounds fail because drift has added up over several rounds, which the previous model already shows. A renewal tests them with a forecast: the drift so far, plus a share of
the centroid's last step. It multiplies those that fail, unless this round's map just has. One thread stays free for the reduce and the network, so a worker with one thread renews nothing.
[Standby caches](exact-round-tails.md) lost on exactly such workers.

Shares of all centroids that a group multiplies, on the models of 1.6 million points with k = 8,192. The counts are deterministic, and the sums were identical.

| Forecast | Round 5: map; renewal before it | Round 10 | Round 19 |
|---|---|---|---|
| No renewal | 0.485 | 0.250 | 0.131 |
| Half a step | 0.378; 0.154 | 0.187; 0.092 | 0.104; 0.038 |
| A whole step | 0.313; 0.248 | 0.140; 0.170 | 0.084; 0.072 |
| 0.6 steps, and 0.6 of the mean step | 0.300; 0.285 | 0.126; 0.194 | 0.078; 0.081 |

Each renewed product spares about two thirds of one, at any setting, so the forecast is 0.75 steps. A renewal counts as compute in `waitFraction`, although a third of it is lost.

## Smaller changes

| Change | Gain by itself |
|---|---|
| Seeding's wait finds the principal axes and encodes the points | Moves 11 core-µs a point and about 1 s of serial work out of the first full pass |
| Axes from 16,384 rows instead of 4,096, with the kernel of the projection | 13% fewer whole products, and 3% fewer prefixes from round 2 on. All 50,000 rows or 20 iterations added nothing. |
| A stolen slice's levels take one byte instead of two | 1.7 MB a slice instead of 3.3, with no measurable change of the next maps. Grants from slow workers had ended some rounds 1 s late. |
| Rows of sums come from a pool | Up to 300 MB a round no longer reach the old generation. Not timed. |
| An idle thread copies the centroids for the next update | Not timed |
| In an export, one worker of each group relays the centroids | 2.7 s on 250 machines, against 10.3 s on 32 before. Every machine had read each block from its two holders, in the same order. |

## What did not help the maps

One run each, at k = 50,000 on Ice Lake with VNNI. The product is 53% of a map there, gathering centroids 16%, and gaps 11%.

| Trial | Outcome |
|---|---|
| Prefixes of 128; 192; 320 dimensions | 1.49; 1.18; 1.16 times the time of 256. On seeds, 68% of the panels survive a prefix of 128. |
| Slices of 12,500 or 25,000 rows instead of 4,160 | Within the noise, and coarser steals |
| Blocking the projection for L1 | 33 against 30 GFMA/s |
| Final thresholds from the start of round 0 | They would spare 63% of its whole products, an estimated 3 s. No cheap way to guess them was found. |

A fused kernel would remove the gathers and the gaps, but Java can neither emit VNNI nor prefetch.

## On separate machines

One run of c7c2d788 on 32 machines took 135 s, against 124 s at 6413e933. The two do not compare: the input differed, and the later hosts were of an older
generation, on which round 1, which nothing here changes, took 12.3 s instead of 8.1. Late maps took 1.2 s in both, so **the gain of the renewal in wall time is not isolated**.
`waitFraction` fell from 0.37 to 0.23. The updates' way back took about 0.15 s longer beside the renewal.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The maps | 66 of 137 s on 250 machines, and 28 s of that in the first three rounds, which bounds hardly prune |
| The last map of a round | A mean of about 1 s after a median worker's map time, on 250 machines. A slow worker starts up to 1 s late, and the others wait for its grants. |
| The exchange | About 0.9 s in each round, which a renewal can fill but not shorten |
| One root replays the seeding | 10.5 core-seconds, which took 7.6 s on a host that withheld 40% of its CPU |

So W5's 10% is not reached.
