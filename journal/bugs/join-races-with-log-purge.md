# A join hung if the leader purged its log at that moment

**Found by:** a developer (model). `DamagedLogTest.leaderSendsASnapshotInPlaceOfItsDamagedSegment` timed out once on a loaded machine.

**Cause.** Ratis decides between a snapshot and entries, and then reads the entries. A purge in between makes the read throw. Ratis then drops a joining member's appender, finds no lagging member, and commits the join of a member to which it sends nothing.

**Fix.** `FollowerAppender` builds each batch from its own single read of the log. A purged entry ends the batch, and the next iteration sends the snapshot. Speed was not measured.

**Failed attempt.** Catching the exception covered only a purge before the first entry. After a later one, Ratis kept the partial batch in a private buffer, and the next request failed with `buffer has 1 elements`.

**Rejected.** Holding the log's read lock for a batch would block appends during disk reads.

**Wrong guess.** A sleep of 300 ms at the race did not reproduce it, because Ratis then sends a heartbeat first.

**Test:** `FollowerAppenderTest.survivesAPurgeBeforeAnyReadOfABatch` simulates the purge before each read in turn, and failed with the message above. The `DamagedLogTest` case hits the race only rarely: 25 repetitions of its steps did not.
