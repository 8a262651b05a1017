# Slow workers in graph import

## Problem

Twelve pinned workers imported 100 million web edges on warm JVMs. Until the last partition was built, that took 0.59 s (0.55-0.60) without stragglers,
0.82 s (0.66-0.83) with two 3x slow, and 0.98 s (0.91-1.44) with one 10x slow. Lost capacity explains factors of 1.13 and 1.08. The traces showed
three waits for the slow worker:

1. It answered a steal request after about 30 ms, with one split. Five thieves needed three round trips each.
2. Each of 13 all-to-all exchanges waited for its messages.
3. No partition was built until it had split and sent its edges.

## Changes (e4835ae)

Milliseconds of the affected phase with one worker 10x slow, in four or five alternating runs. The machine's load average was 35 to 60 on 32 virtual
CPUs, so only large differences mean anything. The first row compares the first and the final version; the second was measured together with the 48 splits.

| Change | Phase | Before | After | Kept |
|---|---|---|---|---|
| One grant carries a thief's whole share | Parse and index | 508 (463-649) | 363 (281-473) | Yes |
| A slow worker's share is 0.75 of its speed, down to 0.05 instead of 0.1 | Shuffle and build | 334 (325-980) | 214 (156-238) | Yes |
| Build a partition when its own edges are complete | Shuffle and build | 337 (265-355) | 336 (322-390) | Yes |
| Independent operations share an exchange, and manifests are gathered: 8 all-to-all exchanges instead of 13 | Number the ids | 152 (113-159) | 152 (113-279) | Yes |
| The same, without stragglers | Number the ids | 87 (62-101) | 44 (36-87) | |
| 48 splits a thread instead of 16, with single grants | Parse and index | 504 (392-564) | 693 (579-986) | No |
| Compute threads at nice 15, so that the event loop answers sooner | All | 1,286 (1,179-1,569) | 1,210 (1,073-1,998) | No |

Wrong guess: that the slow worker's last split was the tail of parsing. Smaller splits only multiplied the round trips, which is how wait 1 was found.
The two rejected rows were a constant and an external `renice`, so no commit holds them.

Early builds gained nothing alone, because the slow worker still built its own partitions last. They stay because they overlap building with the
shuffle, which took 1 to 2 s on 400 real workers. Neither they nor the shared exchanges were timed on separate machines.

All changes together, from the first parse to the last build, in five alternating runs:

| Stragglers | Before | After |
|---|---|---|
| None | 749 (502-881) | 600 (514-1,046) |
| Two 3x slow | 768 (712-1,394) | 965 (842-1,473) |
| One 10x slow | 1,216 (1,116-1,435) | 991 (891-1,135) |

With two workers 3x slow the median got worse, within overlapping ranges. In two runs of each version, a slow worker spent 370 to 720 ms building,
against about 150 ms for the others. It may have been measured as healthy, or have collected garbage; the cause was not isolated.

That slowdown did not reproduce. Seven alternating runs under `persistent`, at a similar load, took 795 ms (749-1,006) at the parent of e4835ae and
733 ms (667-964) at 2a77784. The later version was faster in five of the pairs.

## Detecting slow workers

Parse rates relative to the median, from 20 warm imports on the same loaded machine:

| Estimator | 20 rates of 3x slow workers | Lowest of 220 healthy rates |
|---|---|---|
| Mean | 0.17-0.40 | 0.32, 0.33, 0.41, 0.46 |
| Mean without the longest task | 0.19-0.43 | 0.38, 0.43, 0.50, 0.50 |

Neither separates the two groups, and the threshold of 0.45 stays.

## What remains at scale

In a trace of 400 real workers before these changes, a small exchange took 0.13 to 0.2 s, the exchanges of ids and indexes 0.45 and 0.64 s, and the
shuffle 1.7 s. Two ideas were not built: sampling locality in the exchange of remote targets, and rotating a group's ranges toward the workers that
read them. Rotation would keep the group's combining, but would not shorten the slowest link once ranges drift by more than a group.
