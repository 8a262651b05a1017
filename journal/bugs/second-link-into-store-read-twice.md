# A second link to a file outside the input was read twice

**Found by** a developer (model), on checking the remainder of [link-to-link-read-twice.md](link-to-link-read-twice.md).

**Symptom.** `day-2 -> ../store/day-2` and `latest -> ../store/day-2` were both read. A directory of links to the entries of another, as `cp -rs` makes it, could have more rows than that directory.

**Cause.** Two links to one unlisted file always counted as equal shards in a content-addressed cache. Such a cache names a file after its content, not after one of its links.

**Fix.** In `LinkAliases`, a link with its target's name stands for that target. Links with other names are dropped, as if the target were listed itself.

**Rejected.** Keeping both links only if the target's name looks like a digest would silently lose rows in a cache with other names.

**Cost.** If a tool has replaced one of two equal shards with a link to the other, links to them now count once. The shards' own directory was already read in that way. Speed was not measured.

**Test.** `ListingCompletenessTest.dropsASecondLinkToAnUnlistedFile` and `listsLinksToTheEntriesOfADirectoryLikeThatDirectory` failed before.

**What remains.** If neither link has the target's name, or both have, the tree has both meanings. `dropsASecondLinkToAnUnlistedFileWithAThirdName` is expected to fail.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
