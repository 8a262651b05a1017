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

## The rules in full

After every log entry, and ten times a second, the leader derives each active job's phase. The first that applies decides.

| Phase | Condition | Action |
|---|---|---|
| `EXPIRED` | The deadline has passed | Fails the job |
| `CONFIRMING` | The last stage has committed its result | Completes the job once holders in two failure domains confirm every block |
| `AWAITING_DOMAINS` | Too few failure domains answer | Waits, and refuses a job that is not accepted after 4 s |
| `QUEUED` | Four earlier jobs run | Waits |
| `RUNNING` | Otherwise | Advances the stages |

While a stage is recomputed, the job's earlier results stay pinned. It returns to them if their holders answer again, or if the recomputation fails.
A new graph import outdates the iteration's checkpoint, which then serves only readers. k-means keeps its checkpoint.

### Admission

Disk space counts only as far as every block can have a copy in two failure domains. It includes that of [surplus copies](../docs/internals/coordinator.md#repair-and-retention), unless they are retained after a restore. A job on a stored dataset has the second check at its submission.
An import must also fit beside the inputs and results of the other running jobs. A job on a stored dataset waits, before its first checkpoint, until its result fits beside those of earlier jobs.
A jar's job whose result fits only without the dataset's ids [starts before it is accepted](../docs/operations.md#when-the-disks-are-full), and reserves no space for the ids until then.
Memory is the sum over the workers, since [shares](../docs/internals/architecture.md#slots) follow it.

A job is **accepted** when it has passed these checks and its input, vertex values included, is durable in the cluster. It is never refused
afterwards, and runs on however many workers remain, unless it [runs out of memory](../docs/operations.md#when-a-job-runs-out-of-memory). Jobs that do not fit together run in submission order: a later one waits, or
stops and later resumes from its checkpoint.

If two workers answer the leader but not each other for about 35 s, the stage restarts without one of them, and later stages avoid that pair for 10 minutes.
A listing with the role `presence` keeps a worker on both hosts, and waits if it needs that link.
A job that needs both waits, and its `waitReason` names them.

Each coordinator derives the assignments from the replicated state and the grid in the entry that starts the attempt. A worker forwards one before it decodes it.

### Machines

The leader registers a worker only while no other worker of its host is up in another failure domain. Local clusters are exempt.
It keeps the node id and disk id of every removed worker, and tells a process with that pair to exit. An [expired](../docs/operations.md#preemptible-machines) worker leaves no such entry.

A drain ends when the worker starts with an empty data directory. After a replacement, a worker joins only if the leader reaches it at its host name and port,
so the old machine's workers are declared down if it still runs, and stay out if it boots again. The leader's log names them.
