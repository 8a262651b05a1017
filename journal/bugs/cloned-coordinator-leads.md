# A cloned coordinator wins an election, and no leader is reachable

**Found by** an independent tester (model), operator. It is fixed by [one-process-for-each-coordinator](../one-process-for-each-coordinator.md); the rest of this entry describes the state before.

**Symptom.** A stopped coordinator's machine is copied with `nodes/` and `machine.properties`. Both start, the clone at another address, and the clone wins an election. For the 75 s observed, submissions exit with 3: "the cluster has no leader: 3 of 3 coordinators answer".
A job completes within seconds of the clone's stop. It showed in 2 of 2 runs on real processes, and one control without the clone passed. No data loss was seen, but the script does not look for it.

**Cause, by reading.** Voters do not check that a candidate listens at its member's address. Clients and the reports of `IsolationDetector` go to the configured address, which is the original's, so the clone never steps down.

**Options not built.** No fix was attempted. An address check changes Raft's voting. A leader could step down if another process answers at its own address, but that needs a new probe, and the clone could win again.

**Test.** `ClonedMemberTest.aCloneAtAnotherAddressIsNotElected` is expected to fail. The clone won in 4 of 4 runs.
