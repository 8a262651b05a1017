# The coordinator knows stages, not algorithms

## Problem

Import, two iteration contracts and export all need membership, fencing, commits, retries and progress.
Written four times, each would have its own failure bugs. The control plane also must not grow with
rounds: a PageRank sweep takes about 5 ms, less than a Raft commit plus a broadcast.

## Decisions

None of these alternatives was built; the reasons are estimates, except where a number is marked measured.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Who moves work off a straggler? | The members, under their own epochs. The coordinator changes placement only when a member is down. | An ownership epoch per partition in Raft. Every move would cost a commit and 800 messages from the leader, and would stop during an election. |
| Events or state between worker and leader? | State: each heartbeat and directive is complete, ordered by term and applied-entry count. | Commands with acknowledgements, which need a retry and an election path each. |
| What is in the entry that starts an attempt? | A job id and the silent workers. Every replica derives the assignment. | The assignment itself: about 0.9 MB at 800 workers and 12,800 partitions. |
| How do assignments reach members? | A tree whose fan-out keeps each sender under 2 MiB, with a direct resend after 1 s. | Direct sends: 720 MB from the leader, 14 s at 50 MB/s. |
| Where is retransmission? | Once, in `ReliableLink`. A timeout sends a probe, and data is resent only if the reply shows a gap. | Timer-based resends, which would double the traffic to exactly the workers that are slow. Measured in a test: a receiver paused for 30 s gets one window and no byte twice. |
| When does iteration start? | On the import's layout commit, beside replication. | After durability. 24 workers write 15 GB to one disk for 15 million points, which is as long as the iteration. The cost: losing a member before the input is durable restarts both stages. |
| How is garbage found? | A block id names its attempt and commit sequence. It is garbage once unreferenced and its attempt has ended or committed a later sequence. The predicate never becomes false again, so a deposed leader may answer. | A tombstone entry per block, which cannot cover blocks that were written and never committed. |
| Incarnation numbers | Random, with compare-and-set on the previous one. | A counter on disk, which an old disk would reuse. |
| Retention of results | Only exported results expire. | The newest N, whether read or not: 21 detached jobs would lose the first one's only output. |

## Wrong guesses

- The first snapshot restored the block table in manifest order and not in insertion order. Behaviour
  was the same, but replicas wrote different snapshots; the simulator's `ReplicasAgree` failed on 110 of
  200 seeds.
- A restarted import first seemed free to list its input again. With shards on the machines' own disks,
  that returns a partial answer after a machine is lost. The listing is now the import's first commit.
