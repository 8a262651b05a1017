# Raft admitted a coordinator of an earlier release

- **Found by:** an independent tester (model), operator tools.
- **Symptom:** with one of three machines not upgraded, its coordinator won the election and declared the upgraded workers down. As a follower it would ignore new fields of entries, and diverge.
- **Cause:** only the workers' transport checked the protocol version.
- **Fix:** `PeerProtocol` puts the version into the group id of votes, appends and snapshots, and the receiver checks and removes it. The stored group id is unchanged.
- **Rejected, not built:** a new field in the status reply or the request header. An earlier release ignores it, and would still vote for and follow a new leader. It does check the group id.
- **Cost:** coordinators of different protocol versions form no majority together.
- **Test:** `PeerRequestFilterTest.rejectsEveryRequestOfAnEarlierRelease`.
