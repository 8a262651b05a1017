# One runtime, and exact rounds on separate machines

**Problem.** Import, fixed-point jobs and exact-round jobs each had their own messaging, and two of them their own detector, executor, loader and
balancer. With one worker a machine, k-means waited or rebuilt for over a third of its iteration.

**Choice.** One core (b9ae183), with exact rounds on it since 8320174.

All figures are from 49 one-core machines under `rotating`, with 625,000 points each, and are single runs. Every result had the checksums of a
barrier run of 637f048. **Tail** is the time from the mean worker's last map to the round's last map, and **reduce** the time after that.

## The work stealer

The earlier protocol had forecasts, offers, requests, grants and claims, and balanced down to single slices once any worker lagged. On these machines
some worker always lags, since a map's time varies by 1.7x between the 10th and the 90th percentile. The new one has a load report, a request and a
grant. It reports at three quarters of the round instead of one quarter, and a slice leaves home only for a lag of a tenth of the round.

Second jobs, both with the kernel of 637f048:

| Seconds | Job | Iterate | Map | Rebuild | Tail | Reduce | `waitFraction` | Bytes a point | Worker CPU |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 637f048 | 80.1 | 74.5 | 51.4 | 9.5 | 8.6 | 3.3 | 0.17 | 762 | 47.8 |
| 8320174 | 74.9 | 69.3 | 43.5 | 4.8 | 13.2 | 4.3 | 0.29 | 675 | 42.7 |

First jobs took 104.8 and 97.0 s. So the job got shorter while its wait fraction nearly doubled: the earlier design filled idle time with
rebuilds that did not end the round sooner. The same commit updates the global sums in place and reuses the batch's table, which cut the first
job's collections from 1.95 to 1.0 s; the gains of the two changes were not separated. The 7% is within the drift between consecutive runs below.

## Thresholds: no gain

Iterate seconds of consecutive jobs on one cluster, with the first int8 kernel. Each job is faster than the one before, whatever its settings,
which first looked like a gain of the settings.

| Job | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|
| Default | 59.1 | | | 53.2 | | |
| Speculation as soon as a root has 70% of the slices | | 57.5 | | | 55.7 | |
| A minimum lag of 4%, and a slow worker ends up to 125 ms early to send its sums | | | 55.3 | | | 54.3 |

The last two rows were a few lines each on top of db39801, and were not committed.

## Speculation: removed

a8f86e0 is the last commit with provisional totals (`max-staleness=1`). With its late timeout, a worker speculated for only 0.15 s of a job.
Without the timeout it speculated for 4.3 s, and the wait fraction fell from 0.31-0.33 to 0.24-0.25. But exact maps did not get shorter
(34.2 s, between 35.0 and 33.4 s), and the second broadcast added 73 bytes a point. A map on a nearly equal model still passes over all bounds
and rechecks the near ties, and those costs dominate a late round.

## What the last task waited for

Wrong guess: that the tail came from the threshold. In 11 of 17 late rounds, the last worker was a thief with a gap of 40 to 380 ms before its last rebuild (ignoring tasks under 12 ms).
It read and verified the 20 MB replica only after the grant. Since a96dfaa it loads a lagging victim's partition first, and asks for slices afterward.
Loading every replica on arrival was rejected without a run, because it doubles the page cache of a job that streams its points.

With that change, a faster kernel and faster replication together (a8f86e0), iteration took 41.7 and 40.0 s. Its own gain was not isolated; no late round
of the second run ended with such a gap.

## What remains

The thresholds were tried again at 041db78, on 48 machines. Iterate seconds of jobs 2 to 7:

| Job | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|
| Default | 45.4 | | 45.7 | | | 41.5 |
| A minimum lag of 3%, and a slow worker ends early | | 43.9 | | 41.4 | | |
| A minimum lag of 3% | | | | | 41.8 | |

Of job 7's 41.5 s, maps take 23.2, rebuilds 2.7, the tail 10.8 and the reduce 2.6. So three designs (balancing to single slices, late stealing, and
late stealing with speculation) all wait or rebuild for far more than the target of 15%. About half of the tail falls in the first rounds, beside replication,
when nothing can be stolen. A late round of 600 ms has a tail of 100 to 200 ms. Its last worker seemed to receive the total 40 to 100 ms late ([that was clock skew](exact-round-tails.md)), and a
stolen slice costs about five times its owner's time, so stealing recovers little of a small lag.

Not all slices return to a recovered worker. In simulation, with a rebuild of five maps' time, 12 of about 43 are still away five rounds later; with
13 maps' time, 22. The probable cause is that a return must pay off within one round. The two tests of returns use a rebuild of three maps' time.

## Rejected on estimates

| Design | Why it was not built |
|---|---|
| Sums rounded to the precision that float32 centroids need | About 20 bits a value instead of 40, but values near a rounding boundary need a second exact reduce |
| Roots keep the sums and broadcast centroids | Halves the downward bytes and frees a table on each worker, but needs a row-wise `reduceGlobal`, and a lost root loses its sums |
| A provisional total from the first half of each worker's slices | A late round's drift is mostly the sum of unrelated points, so half of them predicts little |

## The series on 100 machines

`docs/performance.md` has the results. A fourth cluster, at b0f3153, lost two machines in its third night, so it has no reference and no release run. Its
unverified nights took 68.2 and 64.2 s. Its barrier PageRank completed through the first loss, and the next job was refused for that machine's shards.
Five of 312 machines were lost in all, and the cause is unknown. Under `persistent`, one nightly took 62.4 s, against 65.7 s under `rotating` on the same machines.
