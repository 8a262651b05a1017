# What a move of partitions costs

## Problem

At 12f8ae8, partial mode iterated `graph` under `rotating` in 11.3 s, and the barrier in 9.2 s. A view change stopped all workers for up to 1.8 s.
Phase timers, collector logs and the balancer's state on 12 workers with 300 million edges, where a worker's round takes 130 ms, showed six causes:

| Cause | Size |
|---|---|
| A change left about 60 MB in each heap, which then grew. Promotion into new pages is slow on this virtual machine. | Young collections of 90 to 285 ms instead of 10 |
| A worker that took one partition rebuilt all of its streams, and so did their receivers. | 35 ms of layout, 25 of encoding and 30 of decoding |
| A return had no limit: one worker loaded 16 to 20 partitions. | 0.9 to 1.4 s |
| A slow worker was silent for 0.4 s and was suspended. Its partitions lost their values, and it then loaded all of them again. | 2.2 s; the job took 21 rounds |
| A moved partition lost its extrapolation history. By reading, a handover request could also overtake the policy, and get no inputs. | 15 to 18 rounds instead of 14 |
| The required delay was half a round with its waits, so a straggler raised it, and five times that after a change. | Up to 2 s of delay |

## Changes

The machine ran builds at idle priority throughout, with a load average of 50 to 150. Job times scatter by more than most single changes gain,
so the table gives each change's effect on its own phase.

| Change | Commit | Its own effect |
|---|---|---|
| A handover has the history, and its request waits for the view | 1b5000c | 15 rounds in four of the next five runs. Later runs took 14 to 19, and 13 to 18 on `graph`, where the barrier takes 16. |
| A worker keeps its released partitions in memory | 1b5000c | A return loads nothing. The worker holds no more than before the move. |
| Reassigned partitions have their own stream sections | b5af3c7 | For one straggler, about 10 ms each of layout, encoding and decoding. With 8% to 17% of the partitions moved, 0.056 byte an edge and round against the barrier's 0.047. |
| The required delay is the cost of a change, and a plan must repay that cost and its loads | 9a19824 | Not isolated. With the three rows above, five runs took 4.2 to 8.6 s, against 4.0 to 10.8 s in the series before. |
| Before a standby copy, the silence timeout is up to 1 s | 9a19824 | No further false suspension in the logs that were read. A real pause costs up to 0.6 s more. |
| Partitions load in the reverse order of replication | 782caa6 | Not isolated. A move during the first load had taken only partitions that were already loaded. |
| Receivers sweep their own partitions while a handover arrives | 8445b01 | Not isolated. Traces had 250 ms of waiting before 150 ms of sweeps. |
| A full collection after loading, if two thirds of the heap are used | 8470997 | It takes 70 ms, and 250 on a straggler. `graph` under `rotating`: 7.46, 6.50, 7.90 and 6.02 s, against 8.86, 7.83, 8.96 and 9.71 s. Barrier mode has it too. |
| A slowdown below 2.2 has a fifth of the weight | 5fb2b12 | Without stragglers, 45 million edges on 12 workers: 2 of 12 runs moved partitions, against 4 of 6, and 6 of 6 at 2a77784, in an earlier series |
| The remaining rounds are 1.5 times the estimate, and not 3 more | 3e332bb | Not isolated. It removes moves in the last rounds, one of which took a job from 0.6 to 1.05 s. |

## Rejected

| Option | Result |
|---|---|
| Prepared replicas | Not built. Loading one or two partitions takes 15 to 50 ms and overlaps the handover, and they would double the heap. |
| Import pushes each replica before its fsync (one line, not committed) | Replicas arrived after 0.4 s instead of 0.7. `graph`: 6.38, 6.39, 4.88 and 4.70 s, against 7.79, 6.67, 4.70 and 4.57 s. |
| An initial heap of 1,400 MiB instead of the collection | On 12 workers, medians of 6.2 s for both, against 7.6 s. It keeps that memory resident between jobs. |
| A return must save twice its cost | Partitions never returned in a fault test of 6 partitions a worker. The factor now applies only to lags, which may end. |
| After a crash, only the reset partitions sweep until they have caught up | Not built. It saves work and no rounds, so it cannot gain where the network bounds rounds. |

## Result

Iterate seconds of alternating runs with seed 77, which was also used for tuning. The `graph` results were compared with the reference; the others were only certified.

| Workload | Commit | Barrier | Partial | Moved | Partial `waitFraction` |
|---|---|---|---|--:|--:|
| `graph`, `rotating` | 3e332bb | 12.26, 9.28, 8.06, 8.67 | 6.53, 7.48, 6.01, 6.80 | 29-98 | 0.53 |
| `graph`, `persistent` | 3e332bb | 12.93, 11.98, 13.49 | 7.14, 7.62, 7.39 | 0 | 0.45 |
| `graph`, no straggler | 3e332bb | 4.88, 4.20, 4.11, 4.45 | 4.97, 4.52, 4.31, 5.61 | 0 | 0.40 |
| 45 million edges, 12 workers, `rotating`, six runs | Just before 5fb2b12 | 1.54 (1.14-1.62) | 1.00 (0.80-1.75) | 0-96 | |
| The same series | 2a77784 | | 1.03 (0.83-1.32) | 0-23 | |
| No straggler, 12 runs | 5fb2b12 | 0.58 (0.50-1.10) | 0.64 (0.55-1.05) | 0-20 | |

Without stragglers, partial mode is still about 6% slower although nothing moves. Heartbeats every 12 ms and the short tasks that measure speed are the
candidates; the cause was not isolated. With `reassignment=false`, which has neither, the last row took 0.61 (0.55-1.07) s.

## What remains

- A worker that slows down after parsing encodes its blocks for up to 0.8 s and loads for 0.7 s. Nothing can move until its replicas arrive, so the first
  move often takes too few partitions, and a second follows.
- Nothing moves during the final global round, in which a new straggler costs up to 1 s.
- A recovered worker has few partitions, so its speed is known a round or two late, often after the plan for the next straggler.
- Even with free moves, the ratio could not exceed the barrier's own slowdown of about 2.

## Large clusters

They were not run again. A round has the same messages, and a change has one more for each moved partition. Separate sections add bytes only for moved
partitions, about 1% of all under `rotating`. At 800 workers the minimum delay of 1 s and the timeout of 2 s are unchanged, and a plan must now also
repay that second and a round with its waits. The last condition is meant for short jobs on several hosts too, and is unmeasured there.

## Wrong guesses

- **The stall is the new owners' loading.** It was so only for returns. Most of an ordinary change was garbage collection and stream layout.
- **Keeping the extrapolation state gains nothing.** That [was measured](fixed-point-handover.md) before the feedback model, whose fit needs three round trips.
