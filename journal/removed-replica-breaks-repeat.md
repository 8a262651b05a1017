# Removing a dead machine makes unchanged replicated shards count as changed (open)

**Found by** an independent tester (model), outputs.

**Symptom.** Each shard is on two of three machines. A run completes while C is down; C returns and B dies. After `cluster remove` of B, the repeat exits with 2, "already exists".

**Cause.** Only a listing with an absent host [has checksums](replicas-without-common-copy.md), and a removed host is not absent. Without them, another copy's modification time looks like an edit outside the content samples.

**No fix was built.** Matching without checksums could count a changed input as unchanged. Checksums in every listing would read each ordinary night's input twice. The client would have to request them when the stored version has them.

**Test.** `ListingRulesTest.aVersionMatchesAfterTheHostOfItsCopyIsRemoved` is expected to fail.
