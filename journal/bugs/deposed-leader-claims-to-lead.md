# A deposed leader with a stalled disk still claimed to lead

- **Found by:** an independent tester (model), core, as a lead.
- **Symptom:** the file system of the leader's machine was frozen, with its log files. Another coordinator led after 43 s, but both answered `leader: true` until the first [halted](leader-disk-stall.md), 40 s later. Python's `list_jobs` hung for 60 s and raised `UNAVAILABLE`. A Java command lost 4 s whenever it chose the old leader. No answer was stale.
- **Cause:** the status reported the role that the event loop had last announced, and that loop no longer ran. Python asks its previous leader first.
- **Fix:** a coordinator claims to lead only if its Raft server also names it as the leader. In the same run, the slowest `list_jobs` then took 2.9 s, during the election.
- **Rejected, not built:** trying a failed leader last would help only one client, and only after a timeout.
- **Cost:** none. A request that the old leader has already received still waits for its timeout.
- **Test:** `LocalCoordinatorTest`.
