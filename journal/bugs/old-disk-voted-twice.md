# One of five coordinators could vote twice after its disk was rolled back

- **Found by:** a developer (model), by reasoning; see [raft-recovery.md](../raft-recovery.md). It was never seen on real processes.
- **Symptom:** a voter grants a vote, restarts on an old disk, and compares with three peers that have not heard of the term. It can then vote for a rival, and the term has two leaders.
- **Cause:** `VoteGuard` recovers only terms that a majority knows, and a single vote is known only to its candidate.
- **Fix:** `VoteConfirmation` waits until a majority has granted, and then asks each voter again. Only the second reply counts. A voter that forgets the first vote and gives it away refuses the second request. One that forgets the second finds the term at one of any three peers.
- **Rejected, not built:** never voting in the term after the floor, since a candidate can be several terms ahead; waiting out an election after each start, which relies on clocks.
- **Cost:** one more round trip in an election among five coordinators.
- **Test:** `VoteConfirmationTest`, with scripted voters and a real guard.
