# Dividing the input and importing points

## Problem

Import must end with equal shares, because an imbalance costs every round. It must not give a partial answer when shards are on the
machines' own disks, and no member may talk to all others.

## Listing

One member of each host lists the input, and the listings merge up a tree of depth two. Shards of `.npy` data often have equal sizes, so name and size
cannot tell a shared file from two shards that are both called `part-0.npy`. A checksum of three 4 KiB samples does.

The first version treated a path that a host may not read like one that does not exist there, and so skipped that host's shards silently. It is now an error.

## Handing out splits

A central dispatcher would need a connection to every member, and would stop all of them while it is slow. Instead each member starts with a
contiguous run, which keeps the locality of a sorted edge list, and steals from the tails of the members in its row and column of the grid.
In the simulator a member that is ten times slower reads less than a third of its share.

At first points were not stolen. A stolen partition either stays with the thief and unbalances the rounds, or goes to the slow owner, which spends about as long
receiving it as reading it. That was reasoning; the [handover](#handing-over-unread-input) came later. The cost of not stealing is in the table below:
a member that is three times slower delays the first round by about 0.4 s. A paused member delays the import until it resumes or is declared lost.

A member that reads more than its share, as the reader of one compressed file does, sends the surplus to the members with a deficit.

## No counting pass

A partition's first row is in the manifest and not in its block. The root computes it from the reported row counts, so text is parsed once. Where
the format states its row count, rows pass through a 128 KiB buffer into a native block of the final size. That block is both the cached partition and
the replicated content, so the points are in memory once.

## Delaying replication

A trace showed reads of 16 MB taking up to 450 ms instead of 5 to 20 ms, while replication shared the core. Commit c7da2ee holds replication back until the
layout is committed. Four workers on one core each, 256 MB each, one assignment pass with k = 2,000, four alternating runs on a heavily loaded machine:

| Replication starts | Seconds outside iteration and export | Total seconds |
|---|---|---|
| At once | 0.41-0.64 | 4.3-6.9 |
| After the layout commit | 0.24-0.60 | 4.5-6.8 |
| At once, one worker 3x slow | 0.60-1.17 | 4.6-6.5 |
| After the layout commit, one worker 3x slow | 0.39-0.50 | 4.9-8.0 |

Iteration started sooner, but the job was no shorter: the same work only moved into the first round, and the job was accepted later. The delay was removed at first.
The noise would hide a gain of a few tenths of a second.

At 800 workers, reading took 4.0 s on average and 10.9 s on the slowest worker in a JVM's first job, beside replication that costs about 10 ms of CPU
time a megabyte. Every other worker waits for that one, so commit 94fdb94 restored the delay. It ends after 5 s, so that slow formats still overlap with
replication, and it does not apply to `dataset import`.

At 400 warm workers with stragglers, reading then took 1.8 s on average and 5.4 s on the slowest, and iteration started at 5.8 s. The slowest is three times
the mean, as a straggler should be. But the warm mean was 1.7 s before, and no cold trace was kept, so **the gain of the delay has not been shown**.

[Early replicas](early-replicas.md) extends the delay to the end of seeding.

## Handing over unread input

All members wait for the slowest reader, and again for it in each seeding round, where no slice can move. Since 4f03041 a slow reader hands its unread
input to its neighbors, which keep it. A 3x straggler then starts with about 6 of its 16 partitions. The reader decides, from one message of each neighbor,
so no request or denial is needed. Waiting for seven eighths of the neighbors makes it late, but bounds how many readers can hand input to one member.

Alternating runs with 625,000 points a worker, on a busy machine. Seconds:

| Cluster and schedule | | With the handover | Without |
|---|---|---|---|
| 12 workers, `persistent`, 2 rounds | Seeding ends | 1.5, 1.0, 0.8 | 4.4, 1.7, 1.4 |
| | Job | 14.8, 12.3, 12.6 | 18.0, 14.6, 13.2 |
| 12 workers, `rotating`, 30 rounds | Seeding ends | 1.1, 1.9, 1.6 | 2.2, 1.6 |
| | Job | 46.3, 45.0, 45.9 | 42.5, 44.2 |
| | Job minus a worker's maps | 7.7, 6.9, 6.6 | 6.3, 6.1 |
| 6 machines with 4 workers, `persistent`, 2 rounds | Job | 29.6 | 28.7 |

**It is a trade-off.** It gains about 1 s if the reader stays slow. Under `rotating` it lost about 0.7 s outside the maps, whose time varies with the
machine's load. The likely cause is that the recovered reader has too little work until replicas reach it. That loss should shrink with the stragglers'
share of the workers, which is 17% here and 1% at full size, while the wait for the slowest reader grows (5.4 s against a mean of 1.8 s at 400 workers).
It was kept for that reason, **which no run at full size has confirmed**. With 4 workers a machine, only three neighbors see the shard, and no gain showed.

Barrier mode has no handover, because it is a reassignment of work, and that mode could not undo it when the reader recovers. Under `persistent`
alone, a barrier with these uneven shares would probably get much of partial mode's gain. That was not measured.

### Paired schedules

The runs above could not separate the handover from the noise of the schedule. In these, both runs of a pair had the same stragglers, and their first
change came at the same time after the import's start. Commit e725bdc, 12 pinned workers, 312,500 points each, and a machine that was busy with builds.
`split-bytes=1000000` turned the handover off. In the three pairs where partitions were counted, five of the six slow readers kept 8 to 10 of their 16.
All runs of equal length gave identical labels. The times are seconds from the first read to the last model update.

| Schedule | Rounds | First change | With | Without | With, minus maps | Without, minus maps |
|---|--:|--:|--:|--:|--:|--:|
| `rotating` | 12 | 0.7 | 13.8 | 13.4 | 1.79 | 1.96 |
| | 12 | 1 | 15.5 | 14.5 | 2.74 | 2.27 |
| | 12 | 1.5 | 14.4 | 15.1 | 2.44 | 2.42 |
| | 12 | 2 | 13.9 | 14.9 | 2.09 | 2.35 |
| | 12 | 2.5 | 13.5 | 14.5 | 1.92 | 2.59 |
| | 12 | 3 | 12.9 | 13.5 | 1.81 | 1.96 |
| | 12 | 4 | 13.1 | 12.2 | 1.50 | 1.86 |
| | 30 | 1 | 24.9 | 24.7 | 3.54 | 3.75 |
| | 30 | 2 | 26.9 | 28.6 | 4.45 | 5.28 |
| | 30 | 3 | 26.3 | 24.6 | 4.49 | 3.52 |
| `persistent` | 4 | | 10.2, 9.2, 9.0 | 10.1, 9.5, 9.5 | 2.16, 1.27, 1.20 | 1.95, 1.62, 1.63 |

Under `rotating`, the handover changed the time by -0.10 s with a standard error of 0.35 s, and the time outside the maps by -0.12 s with one of 0.17 s.
**The suspected loss of 1 to 2 s did not appear**, so the rule is unchanged. A worker had half as many points as in the runs above.
