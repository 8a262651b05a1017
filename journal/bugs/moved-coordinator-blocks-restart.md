# A coordinator could not restart after another had moved

**Found by** an independent tester (model), operator.

**Symptom.** A coordinator that restarted before its `cluster.properties` had a replacement's new host stayed `RECOVERING`, although both peers ran.

**Cause.** Raft's requests used the address with which the replacement had joined, but the comparison of logs used only the configured one.

**Fix.** A peer that is silent at its configured address is also asked at its join address.

**Test.** `RatisLogTest.memberWithTheOldAddressOfAReplacementRestartsAndVotes` failed before.
