# Removing a dead machine made unchanged replicated shards count as changed

**Found by** an independent tester (model), outputs.

**Symptom.** Each shard is on two of three machines. A run completes while C is down; C returns and B dies. After `cluster remove` of B, the repeat exited with 2, "already exists".

**Cause.** Only a listing with an absent host [had checksums](replicas-without-common-copy.md), and a removed host is not absent. Without them, another copy's modification time looks like an edit outside the content samples.

**Fix.** A listing also requests checksums if its files may predate a lost disk, by the rule that finds [lost shards](../lost-shards.md). So every listing that may lack a copy has them.

**Rejected.** Matching without checksums could count a changed input as unchanged. Checksums in every listing would read each ordinary night's input twice. A request by the client needs a second listing, in both clients.

**Cost.** Machine-local shards with a manifest that predate a removal or replacement are read once more by each listing and import. Later shards are not. Not measured.

**Tests.** `ListingRulesTest.aVersionMatchesAfterTheHostOfItsCopyIsRemoved` was expected to fail. Its assignment lacked the lost disk that a removal records; with it, the test fails without the fix, and it now also checks an edit.
`filesThatWereWrittenAfterARemovalNeedNoChecksums` covers the cost. On three machines, the repeat exits with 0, and with 2 after an edit of one byte.

**Later.** That rule was deleted with the inference of lost shards, and [returned](../repeat-identity.md) on the record of removed paths.
