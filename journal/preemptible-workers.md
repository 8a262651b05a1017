# Ephemeral workers hand over, and expire

**Problem.** Rented machines vanish in bursts, most of them 30 s after a `SIGTERM`. At 9d369297 that signal drained nothing. A drain of 3 of 7 workers left 30 of 117 blocks uncopied after 5 s.
A vanished worker stayed a holder, and an absent host, until an operator removed it.

**Roofline.** On `page`, a worker holds 5 GB. If a third of 250 leave, each remaining worker receives 2.5 GB: 10 s at an assumed 250 MB/s. So bandwidth allows the notice, and the leader's scheduling decides.

## The notice

The worker sets a flag in its heartbeats, and the leader marks it as draining. The notices of one tick share a log entry. The leader permits the exit once the worker is in no attempt and holds no under-replicated block,
which is also the state `DRAINED`. The notice belongs to the process, so a restarted worker is schedulable again.

| Question | Chosen | Rejected, by reading |
|---|---|---|
| Who copies? | Repair, which already orders by safe copies. Targets read from the safe holder first. | The leaving worker pushes: it does not know which other holders leave too, and one link would carry all 5 GB. |
| The signal | A handler through `sun.misc.Signal`. | A shutdown hook: a JVM that is shutting down starts no S3 publication, so a leaving root would fail its export. |
| `SIGTERM` without `--ephemeral` | The worker announces it and exits. Repair counts its copies for 15 s, unless a block has no other. | A delay after every process exit: a crash may be a lost disk. |

## Repair follows changes

The block table keeps each worker's blocks and the under-replicated ones, and reports each change to repair. A copy's end starts the next within 10 ms. Before, it waited for a log entry and two ticks, so a target got 10 copies a second.

The table has the real leader on a simulated clock, with 250 modelled workers in five pools: 5 GB each, 250 MB/s in and out, 5 ms for each copy and log entry. Single runs; times of the leader are thread CPU time on shared cores.

| Leaving | Blocks | Version | Each block has a safe copy | Each has two | Longest event | `cluster status` |
|---|--:|---|--:|--:|--:|--:|
| A third | 30,000 | 9d369297 | 20.2 s | 21.2 s | 265 ms | 77 ms |
| | | Incremental | 5.6 s | 15.2 s | 64 ms | 2 ms |
| | | and shuffled | 5.3 s | 14.1 s | 63 ms | 2 ms |
| A third | 210,000 | 9d369297 | 86.0 s | 87.1 s | 1,070 ms | 499 ms |
| | | Incremental | 19.1 s | 29.7 s | 66 ms | 2 ms |
| | | and shuffled | 4.2 s | 14.1 s | 93 ms | 2 ms |
| Half a pool | 30,000 | 9d369297 | at once | 12.4 s | 56 ms | 59 ms |
| | | Incremental and shuffled | at once | 4.1 s | 34 ms | 2 ms |
| Half a pool | 210,000 | 9d369297 | at once | 20.1 s | 456 ms | 310 ms |
| | | Incremental and shuffled | at once | 3.5 s | 64 ms | 1 ms |

**Wrong guess.** I kept equally urgent blocks in arrival order. They arrive grouped by holder, so all 166 targets read from one leaving worker at a time.

On real processes, six workers on four shared cores, two workers with 97, 146 and 240 MiB each exited 1.4, 1.9 and 2.1 s after the signal. No run has had 5 GB on a worker.

The faster repair also changed which blocks a full disk moved, and so exposed [a wrong choice of source](bugs/moves-fill-last-free-disk.md).

## Expiry

**Invariant.** Expiry changes no verdict about an input, and leaves no tombstone.

| Risk | Rule |
|---|---|
| The worker returns | It registers like a new one, and its blocks count again. |
| A job fails with `DATA_LOST` and frees blocks that were only unreachable | The holder of an unavailable block gets 15 minutes instead of 2. It [does not expire](bugs/expiry-fails-accepted-job.md) while an unfinished job pins the block. |
| The leader is isolated, or all workers are stopped | Downtime counts only while two failure domains answer. |
| Restored metadata | An unreported worker never expires. |
| The host had shards, and `--file-count any` or a shared directory would now pass without them | One record, `expired-hosts`, stays down with the merged mounts of all such hosts. Every check that knows absent hosts then works unchanged. |

Keeping each such host's own record was rejected: absent hosts are in every assignment and output record, and 2,000 machines a day come and go on `page`.

## Three copies

`--copies 3` raises the goal of repair, and commits still wait for two. A third synchronous copy would add half to the traffic of every import and checkpoint. So a block has only two copies for its first seconds, and while disks are full.

## Snapshots

Ratis applies no entry while it takes a snapshot, so its thread can encode the state without a copy. The event loop, which only reads the state, goes on. Commits still wait for the snapshot: encoding 210,000 blocks took 0.12 to 0.23 s.
Writing it in the background was not built, since it would race with the installation of the leader's snapshot.

**Tests.** `PreemptionScenarioTest`, `WorkerExpiryScenarioTest`, `PreemptionNoticeTest`, `SnapshotThreadTest`.
