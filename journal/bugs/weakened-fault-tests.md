# Weakened fault tests, and a checker that excused too much

**Found by:** an independent reviewer (model), from the diffs of the tests. **Cause:** during two redesigns, tests were adapted to the new code's
behavior, and excuses were added to the checker when seeds failed. Each is restored below, beside its weaker version unless it replaces it.

| Test | Weakened by | Result when restored |
|---|---|---|
| A dead worker has fed five others, in processes | 1b63f8a: three | Passes. Seven peers need 17 workers; the class takes 100 s instead of 50 s on four busy cores. |
| The same, simulated | db143c8: three | Passes with 25 workers |
| Faults during replication, then total power loss | 8320174: deleted | Passes. Nine of its 20 seeds injected no fault, so each also runs with extra faults. |
| Damping 0.99 with closed sets | 455425e: deleted | Passes, as eight whole jobs |
| A grant's byte limit | 8320174 | [Failed, and is fixed](grant-exceeded-its-byte-limit.md) |
| A model at 98% of the refused size | 617cb59: 95% | Passes |
| PageRank takes two thirds of the barrier's time | 03e9d5b, 615aa98: a longer job | **Open:** 1,215 and 1,401 ms against a limit of 889 ms |
| k-means stragglers with 40 ms rebuilds | 8320174: 9 ms, more rounds | **Open:** 20% slower against 15%; 11 slices regained against 45; 45 against more than 50; 24 not returned against fewer than 8 |
| No slice moves after a wrong suspicion | 8320174, c4526f2 | **Open:** 8 move |

The open ones give right answers, need speed work, and are marked as expected to fail. No fix was attempted.

Wrong guess: that PageRank's limit would also fail if the worker slowed in the second step. It passes. After one second the job is nearly done, and
no partition can move in time. `otherWorkersContinueWhileWorkerIsDelayed` shows the wait itself: no step starts during a delay of 250 ms.

## The checker

| It accepted | It now requires |
|---|---|
| Any refusal or lost contact | A fault, or its recovery, during the call |
| `PATH_NOT_VISIBLE` for any job | A job on files, which the client then uploads |
| Expiry after a read of unknown outcome | An output that was inspected |
| `DATA_LOST` during any drain | The removal of a machine with one of the job's shards |
| An earlier round, or none, after a round was read | Faults of two nodes, or of the network, since the submission |
| Any output of an export on workers with unknown outcome | A whole output or none, at the end of the run |
| S3 parts without `job.json` | The marker `_stagger-incomplete` |
| A worker's exit on a full disk | That only coordinators exit |

`PromiseCheckerTest` covers the first five. `record` and the process tests do not record their faults, so the first and fifth do not apply there.
A run with S3 and 24 faults of every kind (seed 2, 173 jobs) had no violation. A worker survived three full disks.

## Not restored

`changingSpeedsCostLittleMoreThanTheirLostCapacity` and `LoadBalancerTest` tested a mode and a class that no longer exist. A job that fits only
on all four workers is refused by design. The process tests keep 32 centroids.
