# Running out of memory after a fault

## Problem

At 637f048 an accepted PageRank failed with an `OutOfMemoryError` after one fault. Admission from the real counts and mapped edges
([absent machines](absent-machines.md)) covered one lost failure domain. But a second loss, or an estimate that is too low, still failed the job,
and no test had been seen to fail on the original case.

The graph below has 3 million vertices with 8 uniformly random targets each, on four one-thread workers. Each row is one run. Live heap is
a worker's largest heap after a full collection.

| Build | Heap MiB | Fault | Outcome | Live heap MiB |
|---|--:|---|---|---|
| 637f048 | 312 | None | Complete | 250-263 |
| 637f048 | 312 | Kill | **Accepted, then failed** | 309 |
| 637f048 | 312 | Pause of 8 s | **Accepted, then failed** | 309 |
| 637f048, 4 edges a vertex | 174 | None | **Accepted, then failed** | 172 |
| 1f13bf84 | 312 | | Refused: needs 1,359 of 999 MiB | |
| 1f13bf84 | 572 | None | Complete in 17 s | |
| 1f13bf84 | 572 | Kill | Complete in 27 s | 339-397 |
| 1f13bf84 | 572 | Two kills | Complete in 83 s, with 118 full collections on one worker | 557 |

## Is the refusal honest?

A smaller `-Xmx` than `--worker-memory` implies gets the graph past admission, at 1f13bf84:

| Heap MiB of each; of all | Fault | Outcome |
|---|---|---|
| 240; 960 | None | Out of memory before acceptance |
| 270; 1,080 | None | Out of memory before acceptance |
| 312; 1,248 | None | Complete, with 1,069 MiB live in all |
| 312; 1,248 | Kill | A second worker ran out of memory and halted, so a block had no holder |

So the job needs more than the 999 MiB for jobs even without a fault, and does not survive one. The estimate is 27% above the live heap.
The cost of the caution: the graph needs 615 MiB a worker to be accepted, of which a quarter is the room for a lost one.

## Options

| Option | Outcome |
|---|---|
| Map the vertex arrays and streams too | Not built. They are most of the memory, so every kernel would change, and a shortfall would remain possible. |
| Wait whenever the estimate does not fit | The rule of 637f048. It blocks jobs that would complete, such as the one with two kills above. |
| Refuse a takeover that does not fit | Not built. It trusts the estimate, and does nothing for a worker that is down. |
| React to the error itself (b9741299) | Chosen. It holds for both contracts and for any error of the estimate. |

The first error restarts the job alone and without reassignment, because a takeover from a paused worker, or another job, may have caused it.
After a second one the job waits, if the cluster is smaller than at its submission. Waiting whenever some worker is down was rejected:
among 800 machines one always is, so a job that leaks would never fail.

The halt in the last row came from the allocation of a received frame. A halt moves still more partitions to the other workers, so it can
cascade. That allocation changes no protocol state, so it now closes the connection and fails the worker's attempts. With both changes the
last row waits for its fourth worker, and no worker halts. An error elsewhere on the event loop still halts.

## Heap for the report

The report of the error needs heap too. When four workers of 96 MiB resumed a job that had been accepted with 160, 2 of 20 workers halted in that report, and two in one
run of `GraphMemoryTest`, which therefore failed. A reserve of 1 MiB, freed by the error, left 2 halts among 72. Both were in the formatter, which loads locale data,
so the message no longer uses it. After that, none of 36 halted.

## The test

`GraphMemoryTest` shrinks a uniform graph until the cluster accepts it, and then injects the fault. `-Dworker.mebibytes=360` starts from the
graph above: at 637f048 the kill and the pause then each fail an accepted job, and at b9741299 all three cases pass.

I expected the default of 160 MiB, which takes less time, to show the same. At 637f048 it fails too, but mostly in the import, before any fault.

## Uploaded points

The first large recording on separate machines ran out of direct memory while it imported points that should have streamed from disk. On one
machine the checker's workers read the files, and there the client uploaded them. Each reader stayed reachable until the attempt ended,
and with it every upload block that it had fetched. 614 MB on four workers of 160 MiB failed before the fix, and completes with it.

## The rules in full

Admission leaves room for one lost failure domain. If a worker runs out of memory nevertheless, the job restarts from its checkpoint,
alone on the cluster and without reassignment. If that attempt runs out of memory too:

| Situation | Outcome | What to do |
|---|---|---|
| The job is accepted, and its algorithm is built in or the cluster has less memory than at its submission | It waits, and says so in `waitReason`. Later jobs run meanwhile. | Start or add workers, or restart them with a larger `--worker-memory`. The job then resumes. |
| Otherwise | It is refused if it is not accepted, and fails if it is. | Add memory, and submit it again. |

A block read or write that lacks memory for 20 seconds counts as running out of it. A worker that exits on an exhausted heap reports that after its restart, and it counts in the same way when the job next restarts. That restart of the worker resumes no job, unless it adds memory.
