# Four of five coordinators lost an entry if two of their disks were old

Replaced by [one-process-for-each-coordinator](one-process-for-each-coordinator.md), which removes the start of four.

**Fixed if a running worker has seen the entry. Otherwise no fix is possible.** Three of five coordinators have failed, and five tolerate two.

- **Found by:** a developer (model); see [absent-machines.md](absent-machines.md).
- **Symptom:** A, B and C commit an entry while D and E are down. All stop. B and C return with old disks, D and E return, and A does not. After 5 s the four elected a leader without the entry, which then overwrote A's log. On real processes, a confirmed dataset was gone even after A had returned.
- **Cause:** the four disks are byte for byte those of a cluster that stopped before the entry, which is promised to start with four of five. The coordinators consulted nothing else.
- **Fix:** workers already [store the newest position that they saw](bugs/rolled-back-metadata-deleted-blocks.md), and send it to every coordinator while they hear no leader. Before the member with the newest log omits a peer, it replays its log on a copy of its state. If a worker is ahead of that, it keeps waiting. The others vote for no older log, so they need no check.
- **Why no legitimate majority waits:** with at most one old disk, the newest of four logs has every committed entry, and workers see only committed ones. A restore starts all five, which omits no peer. A worker that missed a restore has a lower scope than the restored log's later terms, and is ignored.
- **Rejected, not built:** waiting for all five breaks the promise of four. Committing on four stops writes when two coordinators are down. A Raft term and index on the workers would need no replay, but a restore repeats those, so a worker that missed it would block a later election. A check after the election is too late, since the new term overwrites A's entries.
- **Cost:** one replay of the entries since the last snapshot, only when a peer is omitted. A restore on four of five machines now needs the fifth coordinator, even with an empty disk, or `--force-vote`: it looks exactly like this fault. If the clock went back across a restore, a worker that missed the restore can cause the same wait.
- **What remains:** no worker that knows the entry reaches the coordinators within those 5 s. Take two runs. In the first, the cluster stops before the entry. In the second, it commits the entry, stops, and B and C get their disks of the first run. In both, A and every worker that saw the entry stay silent. Each running node then has the same disk and receives the same messages in both runs, so it acts alike. The first run must elect a leader, so the second does too. Workers that return later report the rollback and keep their blocks.
- **Tests:** `RatisLogTest.fourOfFiveMembersWithTwoOldDisksWaitForAnEntryThatAWorkerHasSeen` and `forcedVoteEndsTheWaitForAnEntryThatAWorkerHasSeen`; `RollbackScenarioTest.workersAreAheadOnlyOfALogThatLacksTheirEntries` and `aWorkerThatMissedARestoreIsNotAheadOfTheRestoredLog`. `RatisLogTest.fourOfFiveMembersWithTwoOldDisksWaitForAnEntryThatNoWorkerReports` is expected to fail.
