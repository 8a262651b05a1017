# A joining member that stopped itself was checked again under load

- **Found by:** `RaftFuzzTest` with seed 886; [raft-recovery.md](../raft-recovery.md) has the inferred cause and the fix, which had been rerun only at a lower load.
- **Rerun:** seed 886 with three members passed 100 batches, and seed 818 with five passed 50. Each shared four cores with a cluster of real processes for much of its run. No member terminated. A seed does not fix the timing, so this supports the inferred cause without proving it.
- **Change:** the fuzz test ran only on request. `bin/test` now runs two batches of seeds 804, 818 and 886, in about 20 s. Stalls replace network cuts there, which need a private network namespace.
- **Tests:** `RaftFuzzTest.membersAgreeAfterAFewFaults`; `PeerRequestFilterTest.joiningMemberStartsItsElectionTimerWithItsConfiguration` forces the interleaving.
