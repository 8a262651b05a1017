# Excluding a worker for which others wait

[The manual](../docs/internals/degraded-workers.md) states the rule. This entry says how it came about.

## Problem

Slowness was measured only as task time. With 10 Mbit/s on one of eight workers, PageRank took 46.1 s against 4.3 s with that worker killed, and k-means 59.6 s against 5.7 s.
The worker sent and received 38 to 58 MB, so the job's time was its bytes over its rate. Pauses of 1.8 s in every 2 s cost 5 to 6 times.

The least possible time is that of the kill plus the detection. With jobs of 3 to 6 s, a limit of 1.5 leaves about 2 s to detect, and no time to try a cheaper remedy first.

## Options

| Option | Outcome |
|---|---|
| Move units, slices and roles in each runtime | Not built. It needs one mechanism for each role of four stages, and the worker would still hold backups and replicas. |
| Declare the worker down | Not built. Its blocks would be unreadable, and repair would copy them. |
| Time the acknowledgements of `ReliableLink` | Not built. They are delayed by up to 400 ms on purpose, and block transfers, the bulk of a point import, do not use it. |
| Compare a worker's bytes with the median's, to recognize a hub | Rejected on paper. While a slow link drains, all others are idle, so it looks like a hub. |
| Sample echoes below all stages, and measure a healthy link on demand | Chosen. At most 20 echoes a second for each worker, plus retries, whatever the traffic. |

## Results

Eight workers in network namespaces on four cores of a loaded machine (load 50 to 170). Single runs, unless a range is given.

| Job | Fault | Time | With the worker killed |
|---|---|---|---|
| PageRank, stored | 10 Mbit/s | 4.2 to 5.6 s (seven runs) | 3.8 to 4.1 s |
| k-means, stored | 10 Mbit/s | 6.5 to 8.3 s (three runs) | 6.7 s |
| PageRank from files | 10 Mbit/s; pauses | 5.8 s; 5.9 s | 5.3 s |
| k-means from files | 10 Mbit/s; pauses | 7.8 s; 8.3 s | 6.8 s |
| PageRank, stored | Pauses | 5.9 to 6.0 s | 3.9 s |

The rows of files and pauses are from the first version, whose limit was 0.16 s higher. A slow link is excluded 1.1 to 1.6 s after the fault, and pauses after about 2.7 s, early in the second one.
**The last row misses 1.5 by a little**: a single pause must not exclude, and that job takes little longer than two pauses. A further job with the link still slow took 3.1 s.

The tester's two scripts ran twice, at 3c3ad8d9 and at 7f5974c1. They kill the worker right after the degraded job, while it is probably still excluded, so their reference has little or no cost of a loss.

| Fault | PageRank, in s | k-means, in s |
|---|---|---|
| Slow link | 4.6 against 3.2 and 4.7 against 3.2 | 8.3 against 6.7 and 7.0 against 6.1 |
| Pauses | 7.6 against 6.1 and 9.3 against 8.6 | **6.2 against 4.1 and 7.5 against 4.5** |

So k-means under pauses meets that script's limit of 2, but not 1.5. It pays for its first pause, and for the start of the second.

On 125 separate one-core machines, with the version of 573522aa, PageRank took 12.8 s undisturbed, 14.9 s with a slow link and 13.6 s with pauses. k-means took 52.3, 57.2 and 53.0 s.

Nobody was excluded with two workers stopped for two thirds of every 10 ms, after one pause of 3 s, or under `rotating` on 32 machines. W1 to W3 were not measured again for this change alone.

## What failed

| Wrong guess | How it showed | Change |
|---|---|---|
| All processor time of the event loop explains a wait. | PageRank's loop uses 13% even behind a slow link, which delayed the exclusion by 0.4 s and could have prevented it. | Only ticks that are late or above 30% count. |
| The latest rate between healthy workers is the reference. | With 100 Mbit/s everywhere, a hub with 97 MB stayed, but was excluded for those old waits once the limit was lifted. | The median over the episode counts, and the waits must still go on. |
| The counters cover the waits. | A loop that computes for 900 ms at a time was excluded during its second action, before it could report it. | Only waits up to the last heartbeat are compared. |
| After 10 s without a reply, the detector of cuts has decided. | It decided in the same tick, and a worker of the remaining side was lost too. | See the next row. |
| Two late replies show that there is no cut. | On 125 noisy machines, 13 workers of both sides of a cut were excluded, which restarted attempts. | The worker's own timers, or tests by healthy workers, must confirm the fault. |
| Two peers always wait for a slow worker. | A simulated graph import waited 4.5 s for one transfer. | Both ends of a single late link are tested. |
| A test can start with 2 KiB. | At 5 KB/s, tests timed out. | It starts with 32 bytes. |
| The loop's own processor time shows a big role. | The root of a cold point import on one core, and a joiner that was loading a model, were each excluded for 3 to 5 s. | The process's time counts while the loop is late. The cause is a guess, since the log had no values then, and the fix ran only in the simulator and on one machine. |
| The late tick runs before the heartbeat. | After a pause the heartbeat came first, so the exclusion took 3.9 s instead of 2.7. | A report includes an overdue tick. |
| A job that needs a host for its listing needs it for its import. | A point import with an already excluded worker took 74 s. | It continues without the host once the listing is stored. |
| A loss always costs about the same. | An early exclusion restarted a simulated point import: 10.0 s against 6.3 s. | The limit includes the age of such an import, and a larger reload. |

## Left

- A worker that was stopped for 25 ms of every 31 was excluded during an import, with the version before the process's time counted. Slowdowns above 4 can still be, if its loop is late for 80 ms at a time.
- If a worker sends no heartbeat between two pauses, they count as one. One run on overloaded cores took 4.2 s to exclude it.
- `FailureDetector` still lets one worker's pause raise every timeout, and PageRank's takeover delay was not changed here. Exclusion ends both after the second pause.
- `cluster status` and the job's stragglers do not show an exclusion. Only the leader's log does.
