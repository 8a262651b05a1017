# Two copies of one coordinator could each form a majority

- **Found by:** a developer (model), from reading.
- **Symptom:** Two copies of one data directory ran, and the other coordinators had different addresses for that id. Both copies voted, so each could commit with one peer.
- **Cause:** A voter checks only the one address that it has for a candidate.
- **Fix:** A status has its member's addresses for all nodes. A starting member asks each other address that a peer has for it, and does not count that peer while another process with its id answers there. It listens before it asks, so two copies that start together both wait.
- **What remains, and why:** If the copies cannot reach each other, or one name resolves to both, the starting copy gets exactly the answers of a coordinator that has moved and whose old machine is gone. That one must vote.
- **Cost:** While a peer has an outdated address that drops packets, each poll of a starting member waits for that request's timeout.
- **Test:** `ClonedMemberTest.twoClonesDoNotVoteWhileEachHasAPeerWithItsAddress` failed before. Its first version started the clone later, and passed without the fix: a clone whose log lags does not vote until a leader reaches it.
