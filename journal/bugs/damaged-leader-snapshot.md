# The leader's damaged snapshot kept a replacement out

- **Found by:** an independent tester (model), durability.
- **Symptom:** with one damaged byte in the leader's snapshot file, a follower with an empty disk was still `RECOVERING` after 75 s.
- **Cause:** a snapshot was verified only when loaded. The receiver rejected it, and the leader sent the same file again.
- **Fix:** `StateMachineAdapter` keeps the bytes of its latest snapshot, and rewrites the file before a transfer if it differs.
- **Rejected, not built:** exiting or stepping down. With the follower's disk empty, a leader that restarts as a replacement leaves no majority, and the next leader's file may be damaged too.
- **Cost:** one serialized snapshot on each coordinator's heap.
- **Test:** `DamagedLogTest.leaderRewritesItsDamagedSnapshotForAReplacement`.
