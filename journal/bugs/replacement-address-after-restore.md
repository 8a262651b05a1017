# A replacement coordinator was sought at its old address for ever

**Found by:** an independent tester (model), storage. A coordinator rejoined with an empty disk, was backed up, and later moved to another host. After a restore, all three were `UP`, but the loss of one left no leader.

**Cause.** Peers reached a replacement only at the address in the Raft configuration, whatever `cluster.properties` said.

**First fix.** Each member stored the address that was configured when it first saw a replacement. Once the configured address differed from that, the operator had changed it, and it was used. A member without that file still failed, so [a probe replaced it](replacement-address-without-a-record.md).

**Rejected.** Always using the configured address: a member that restarts before a new host name is distributed would lose the replacement. Rejoining under a new identity: it needs a leader, which a moved cluster may lack.

**Test:** `MovedReplacementTest.restartedPeersReachTheNewAddress`.
