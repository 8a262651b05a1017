# Export

## Problem

Output must appear whole, a slow worker must not delay it, and a worker that resumes after a pause must not damage it.

## Decision

A part file's name determines its content: the division into parts depends on the manifest alone, not on the members. Two workers may therefore write the
same part, and a restarted attempt may reuse a staging directory. Each writes a temporary file and renames it into `content/`, which it never
creates. After the client has renamed `content/` to the output, a late rename has no target and fails.

That removes the need for agreement. A block's second holder takes unstarted parts from the tail, and repeats a started one after 0.5 s or three times
its own longest part. Two members collect the reports through separate relays, and either may commit. A test ends the export with a
collector, a relay or a plain member silent.

## Options that were not built

| Option | Why not |
|---|---|
| Every worker writes its rows into one `.npy` file | Clients of a network file system can overwrite each other's part of a page, and an open file descriptor survives the rename. |
| Upload parts straight to their final S3 keys | A paused worker could replace a part of a later job's output. Staging costs one server-side copy. |
| `--overwrite` replaces any directory | A mistyped path would delete unrelated data. It requires a `job.json`. |

One member assembles each array. For the 2 GB of labels of the full nightly that is 40 s on a 50 MB/s link, by arithmetic, which is why
`--output-on-workers` exists. That mode does not hedge, because a second writer would leave a second copy of a part on another machine.

## Connections of the collector

The collector first read every array block from its holder. After a k-means job on 1,000 workers, one worker held 1,135 sockets
([scale](scale.md)). Block reads were the export's only all-to-one traffic: reports pass through relays, and `--output-on-workers` uses a tree.

Above 32 members, the collector now asks its relay in the first holder's group to read the block and send it back in 1 MiB fragments. The limit of
eight running reads bounds the memory of both. In `ExportRelayTest`, with 144 members, the largest peer count was 143 with direct reads, and the test
now bounds it at 36. Each block crosses one more link, and a paused relay leaves the export to the second collector. Neither cost was timed, and the
run of 1,000 workers was not repeated. All label bytes still cross the collector's link.

| Option that was not built | Why not |
|---|---|
| Holders push their blocks with their reports | It needs flow control, and sends every byte to both collectors. |
| The relay asks the reporting member for the block | A member that pauses after its report would stall both collectors. The block store's read already hedges. |

## Measurements

`seconds.export` on a loaded machine, single runs:

| Result | Cluster | Seconds |
|---|---|---|
| 434,000 ranks, TSV | 5 workers | 0.08-0.13 |
| The same with URL ids | 5 workers | 0.17 |
| The same as Parquet, first use | 5 workers | 0.80 |
| 434,000 ranks to SeaweedFS | 5 workers | 0.34 |
| 2 million labels | 4 workers on one core each | 0.21-0.36 |

## Replacing an output on the machines' own disks

A machine that was down during `--output-on-workers --overwrite` kept its old parts, so the union of the directories mixed two results.

| Option | Outcome |
|---|---|
| A tombstone in the replicated state, which makes the returning worker delete the old parts | Not built. They stay visible from the machine's boot until its worker starts, and a user's files would be deleted long after the command. |
| Fail every `--overwrite` while a machine is down | Not built. A nightly that always passes the option would fail on a new path too. |
| Publish over an existing output only when every machine has a member | Chosen (4c7e864). The job waits [as for input shards](paused-members.md). |

Members report whether they created a staging directory. One creator among several hosts proves that they share it, and then no host is needed.

That missed an old output that only the absent machine holds, which is the state after a user answers the refusal by deleting the other parts.

| Option | Outcome |
|---|---|
| Search the records of earlier export jobs | Not built. Only the latest 1,000 are kept. |
| The checkpoint before publication adds a hash of the real path to the replicated state | Chosen (828702c). It costs 8 bytes a path, for good. Paths of earlier versions are unknown. |

## Staging directories of ended attempts

A cancelled, refused or restarted export left a copy of its parts for 12 hours. The member that created the directory now deletes it, but only once the
leader has ended the attempt. Deleting it when the member itself gives up would make its neighbors fail the job with a write error, instead of a restart.

## A slow worker in `--output-on-workers` (3063cb0)

This mode cannot hedge, but it can steal: the first holder grants unstarted parts to the second, so each is written once. The same commit moved
the file syncs off the compute thread; the two changes were not timed separately. `seconds.export` for 3.3 million ranks on 12 pinned workers,
three alternating runs:

| Stragglers | Before | After |
|---|---|---|
| None | 0.29 (0.26-0.35) | 0.27 (0.26-0.28) |
| Two 3x slow | 0.54 (0.45-0.56) | 0.31 (0.27-0.34) |
| One 10x slow | 0.96 (0.63-1.05) | 0.38 (0.28-0.41) |

An earlier series of the new code, while other programs saturated the disk, had runs of up to 7.0 s, and up to 4.6 s for the unchanged export to a
shared location. On a quiet disk that export needed no change: 0.17-0.22 s without stragglers, and 0.21-0.35 s with one 10x slow.

## An export that waited 5 s for a paused worker (336c9f6)

| Guess | Test | Outcome |
|---|---|---|
| The leader restarts the export too late | 312 simulated exports on the workers' disks: each of 24 workers paused at 13 offsets | Wrong. The longest took 0.81 s. |
| The disk's syncs are slow | The same pauses on real processes, with the output on a tmpfs | Wrong. Up to 2.7 s there, and 3.4 s on the disk. |
| One slow part triples the hedge delay | The modification times of the parts | Wrong. The parts were not started: all waited for one block read. |

After a worker restarts, its old incarnation names no member, so other members read its blocks remotely. Such a read is hedged after four times the
median reply delay of the tracked peers. A resumed peer is often the only one, so its pause raised the limit to as much as 5 s. The timer that lowers
the limit then stopped, because no transfer ran. It now runs until the limit is back at 0.6 s.

The same commit chooses such readers by block index. By part index, one member got two of three blocks. The two changes were not timed separately on
real processes; in the simulator, the first alone takes the read from 2.0 s to under 1 s.

`seconds.export` for 2 million ranks on four restarted workers, three alternating runs at a load average above 100:

| Pause of one worker | Before | After |
|---|---|---|
| First | 1.3, 1.4, 2.6 | 1.0, 1.4, 2.6 |
| Second, 6 s after the first ended | 2.7, 3.4, 5.5 | 2.6, 1.1, 1.1 |

The remaining runs of 2.6 s were not explained. The logs of the first 5 s export were not found, so this is a reproduction and not a proof of its cause.

## Centroids from each worker's own model

On 250 machines, the export of k-means took 7 s at 2% computing. Every machine downloaded the 154 MB of `centroids.npy` and relayed about as much, which takes a slowed worker 4 to 5 s by arithmetic.
Each of them had assembled that model a few seconds earlier.

A worker now keeps the finished model for 30 s, or until the next iteration, behind a soft reference. The key is the attempt, which is also the scope of the result's blocks.
Only a worker without it, as after a restart or in a later export, uses the relays. A job's jar closes with its attempt, so its model is not kept.
Omitting the file on most machines would have been cheaper still, but changes what users find there. On 32 machines the export then took 0.9 s, with no control run. **It is not timed on 250.**
