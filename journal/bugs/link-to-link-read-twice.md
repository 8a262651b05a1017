# A link to a listed link was read twice

**Found by** an independent tester (model), inputs, on the fix of [linked-directory-read-twice.md](linked-directory-read-twice.md).

**Symptom.** With `day-2.tsv` a link into a store and `latest.tsv -> day-2.tsv`, a job read 3,000 edges instead of 2,000.

**Cause.** Only the final target of a link was compared with the listed entries.

**Fix.** `LinkAliases` compares every link of the chain.

**Cost.** One `readlink` for each link. Speed was not measured.

**Test.** `ListingCompletenessTest.dropsALinkToAListedLink`.

**What remains.** `day-2 -> ../store/x` beside `latest -> ../store/x` means one shard. `part-1 -> ../store/x` beside `part-2 -> ../store/x`, as a content-addressed cache writes it, means two equal ones. Both are read; `dropsASecondLinkToAnUnlistedFileWithAThirdName` is expected to fail.

The same tree has both intentions. `ln -s ../store/x day-2; ln -s ../store/x latest` gives one shard a second name. A cache that is given two equal shards
named `day-2` and `latest` writes the same names, targets and bytes, and repeated edges count. So dropping a link loses rows of the second input, and a refusal rejects it.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
