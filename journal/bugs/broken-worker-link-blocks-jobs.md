# One broken link between two workers blocked jobs

**Found by:** an independent tester (model), durability. An import and an accepted k-means job stayed at round 0 for 100 s, with every worker `UP` and no `waitReason`.

**Cause.** Only heartbeats to the leader decided membership, and a link probed for ever.

**Fix.** A worker reports members that have sent nothing for 30 s while messages were in flight. If that lasts 4 s and the member's own heartbeats are on time, `BrokenLinkPolicy` leaves one end out of new attempts, the one with most broken links first, and restarts the blocked stage. If the job needs both for memory, shards or two failure domains, it waits and names the link.

**Rejected or wrong.** Declaring one end down would make it register again at once, and would start needless repair.

**Cost.** The first job waits about 35 s. A link is avoided for 10 minutes, even if it heals, and is then tried again. A new field in `AttemptReport`.

**Test:** `PartialCutScenarioTest`.
