# The leader's damaged log segment blocked every join

- **Found by:** a developer (model), looking for the mistake of [the damaged snapshot](damaged-leader-snapshot.md) elsewhere. It was shown with three members in one process.
- **Symptom:** an old segment of the running leader was damaged after it had left Ratis's cache. A follower with an empty disk had not joined after 60 s.
- **Cause:** the read failed in the follower's appender. Ratis restarts an appender only for a peer in the configuration, and only that appender checks the timeout of a join, so the join stayed pending.
- **Fix:** `FollowerAppender` reads the next entries first. If that fails, it sends a heartbeat and requests a snapshot, which purges the segment and goes to the follower instead.
- **Failed attempt:** requesting the snapshot after Ratis's own read had thrown. The appender was gone by then. Catching the exception would leave a partial batch in Ratis's buffer, which it asserts to be empty.
- **Cost:** one more cache look-up for each entry that is sent; not measured.
- **Test:** `DamagedLogTest.leaderSendsASnapshotInPlaceOfItsDamagedSegment`.
