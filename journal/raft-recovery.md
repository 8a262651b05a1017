# A restarted coordinator compares logs before it takes part

## Problem

Raft assumes that a disk keeps what it acknowledged. A coordinator may return with an old copy of its disk, an empty one or a corrupt one, and Ratis 3.3.1 lets it vote at once.

`RatisLogTest.oldDiskAndLaggingPeerCannotElectALeaderThatLacksACommittedEntry` shows it. A and B commit an entry while C is down. B's disk is rolled back, and B and C start without A. With the guard disabled, they elect a leader.

## Options

| Option | Outcome |
|---|---|
| Every restart joins as a new peer | Not built. It needs a leader, so a full restart never ends. |
| Refuse votes until a fresh write is applied | Not built. It needs a second protocol for a full restart. It also lets a member that forgot its term acknowledge a deposed leader. |
| Take the highest term and last entry of enough peers as a floor (`VoteGuard`) | Chosen. One rule covers first start, restart, full restart and join. |

The floor applies to incoming votes, to the member's own candidacy, which is a vote for itself, and to appends. Ratis has no hook for these, so `FilteredRpcType` wraps its gRPC transport.

The cost: with three members, a restart needs both others. With one down for good, the operator starts an empty replacement, which answers the comparison with an empty log.

A remaining gap, with five members only: a vote that only the candidate remembers is not seen if that candidate is not among the three peers compared. It needs a rolled-back disk and one election that stays open across the voter's whole restart. An election times out after 2 s.

## What the tests found in Ratis

| Finding | Consequence | Fix |
|---|---|---|
| The leader never moves a follower's next index back past acknowledged entries for good | A follower that had lost two entries did not catch up in 15 s under the same leader | The appender takes the follower's reported next index |
| A server outside the configuration rejects all client requests | After a full restart with one corrupt disk, the other two waited for its status without end. The guess that a stale read works on any running server was wrong. | The request filter answers status requests |
| `strace` shows no directory fsync after a new segment or the rename of the term file | A power loss could drop an acknowledged entry or a vote | `LogDirectorySync`. In the trace, the directories are synced once, and each later entry costs one `fdatasync`. |

From its source:

- A server does not check the recipient id of a request, so a replacement would answer for its predecessor.
- A failed future from `applyTransaction` is logged and the entry is skipped. The adapter throws instead.
- A candidate discards a vote from an empty log. That would block recovery from a lost majority, so the filter removes the last entry from vote replies.
- A deposed leader fails pending entries with the same exception as entries that it never appended. Every failure after submission is therefore `OUTCOME_UNKNOWN`.
- Local submissions pass through a thread pool, which can reorder them. The pool has one thread.

## Concurrent requests on a follower

A fault run stalled with `Entry term less than RaftLog's last term: 17, entry: term: 16`. The first guess was our replacement logic, because the follower was a replacement. It was Ratis: it checks an append's term under its lock, and writes the entries after releasing it. By default it also chains all appends as futures, so the one failure failed every later append.

The stall was the mild outcome. `PeerRequestFilterTest` sends two requests at once to a real follower. Without the fix:

| Requests | Outcome | First seen in race |
|---|---|--:|
| Appends of two terms at one index | The newer entries were acknowledged, and the log held the older one | 1 |
| An append and a vote | The entry was acknowledged, and the vote went to a candidate without it | 7 |
| A deposed leader's snapshot alone | Rejected, but its configuration was adopted | Always |

| Option | Outcome |
|---|---|
| Exit the process after a failed append | Not built. It ends the stall and keeps the data loss. |
| Only turn off the chain | Not built. It keeps the race, and acknowledges a retransmitted entry before its sync. |
| Run peers' requests one at a time, each until durable, without the chain | Chosen. A heartbeat can wait for a sync. The chain already made each append wait for the previous sync. |

## Random faults on the log alone

An independent check ran members in one process through about 700 kills, cuts, stalls and damaged disks. No entry was lost, but it found four more stalls:

| Finding in Ratis | Consequence | Fix |
|---|---|---|
| An open segment that ends before the snapshot is kept | Every append failed with a gap | It counts as a corrupt disk |
| An append that the log rejects, or a snapshot chunk out of order, stays counted as running | The member never stood for election again. Once it had the longest log, nobody could win. | The filter rejects such a chunk first, and a rejected append ends the process |
| The timeout of a joining member is checked only after 2 s without a commit | Under load, a member that vanished while joining blocked all later joins | Its appender triggers the check |
| The member list has no checksum, and outlives its log entry | After one flipped bit, a member campaigned with a peer that does not exist | A checksummed copy restores it. A checksum alone was rejected: all members write the list at once, so a power loss between the two files would condemn every disk. |

A directed test then replaced committed entries. A deposed leader with a long uncommitted tail installed a snapshot, and Ratis kept its stale entries below the snapshot index. When it led again, it sent them to a follower with an old disk, which applied them. `SnapshotInstaller` now truncates a log that conflicts with the snapshot, so Ratis discards all of it.

Two more cases were found by reading and guarded without a reproduction: a crash between the two renames of an installed snapshot, and a snapshot that arrives while the previous one loads.

A forced election would have cleared the count of running requests without an exit, but Ratis accepts that request only from a log that ends in the current term. One bug was ours: a joining member exited on an unchecked gRPC exception.

## A recovery thread that outlived its member

`RaftFuzzTest` with seed 818 and five members failed after 39 faults. A member that had started twice on an empty disk stayed at term 0 and logged nothing. The first guesses, a blocked Ratis client call or a recent change to reads or joins, were wrong.

`RatisLog.close` does not wait for the recovery thread, and a closed Ratis server still returns its division. The first start's thread waited for a status behind a cut, resumed together with the second start's, and both wrote `identity.tmp`. The running member lost the rename and terminated with `NoSuchFileException`. The test did not log terminations, so for that run the cause is inferred from its disks. An instrumented run then logged this exception, and `RaftCluster` now logs every termination.

| Option | Outcome |
|---|---|
| A unique temporary file | Not built. The closed member would still overwrite its successor's identity. |
| Interrupt and join the thread in `close` | Not built. Its wait for statuses is not interruptible, so an unreachable peer would delay a shutdown by seconds. |
| `RaftDirectory` rejects writes and deletions after `close`, which waits for a running one | Chosen. With both threads released at once, 4 of 20 second starts terminated without it, and 0 of 20 with it. |

`RatisLogTest.recoveryDoesNotWriteToTheDataDirectoryAfterClose` fails without the fix. A thread that wrote its identity just before `close` can still send one join request. The leader admits only an identity that answers appends, so that request times out, as after a crash during a join.

## Faults on real processes

Three coordinators and two workers on one overloaded machine, with a client that imported small datasets without pause. After each fault, every acknowledged dataset had to exist.

| Fault | Count |
|---|--:|
| Leader killed | 2 |
| Killed, and restarted with a 3 s old disk | 4 |
| Killed, and restarted with an empty disk | 2 |
| Killed, and one bit flipped in the log, a snapshot checksum, the term file or the identity | 6 |
| All killed; then intact, one old disk, one empty disk | 3 |
| Leader stopped for 70 s | 1 |

None of 630 datasets was lost. In the 8 faults that hit the leader alone, a new one answered after 0.9 to 2.3 s. The paused process rejoined without a restart. On a 320 KiB file system, a coordinator exited with "No space left on device", and caught up once it had space.

Power loss itself was not part of this run.

## Two windows of a join

Both appeared only on overloaded cores.

| Failure | Cause | Fix |
|---|---|---|
| A joining member stopped itself (fuzz seed 886). | Inferred from its disk and Ratis's source: a heartbeat started its election timer before its configuration entry arrived. | Appends count as initializing until then (6f9dbbb). Waiting for the next heartbeat instead would withhold a vote that the new configuration may need. |
| `OutageTest` ended without a leader. | A replacement was reported as up during the joint configuration. The leader's disk was lost next, so the old configuration had no majority. | It is up only once its log has the final configuration (b9482cc). Voting is unchanged. |

## The rules in full

After every start, a coordinator takes no part in Raft until it has read the term and last entry of all its peers. Of five coordinators, three peers suffice
if they are `UP`, since they intersect every majority. A peer with a log does not count if the newest reported configuration has replaced it by one at another address.
The coordinator then votes only for a log at least as new as the newest that it read, and follows no leader of an earlier term.
Among five, a candidate asks each voter again once a majority has stored its term, so a vote that counts is always seen by that comparison.

Clones of one disk share a peer id, so each process also has a random id. A voter grants a vote only if the candidate's process answers at the address to which the voter sends that member's requests.

Histories that continue one backup repeat terms and indexes, so coordinators also compare their [id ranges](../docs/internals/coordinator.md#ids-and-rollbacks): at a start, in each vote request, and every 2 s.
Two logs conflict if their committed entries diverge, or if one has an entry of a later term but lacks what the other had committed. No coordinator votes for a conflicting log.
One whose log conflicts with a majority's counts as absent, archives its log and joins as a new peer.

Before an entry takes effect, the coordinator syncs a **commit marker** with its term and index. At a start, invalid bytes after the marked entry are an interrupted
append, and are dropped. A log that ends before it is damaged, and its coordinator reports the marked entry to its peers as its last, so that they elect no shorter log. Without a
marker, an invalid record is dropped only if no intact one follows.

Snapshots are taken on the thread that applies entries, so only commits wait. Older segments are deleted even while a peer is down.
A replacement is reached at the address with which it joined, until it has answered at its configured address. A coordinator that returns with its disk replaces its replacement only after that has been silent for 3 s.
