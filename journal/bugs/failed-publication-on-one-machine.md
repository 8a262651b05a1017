# An overwrite that failed on one machine destroyed the earlier output

- **Found by:** the developer (model), while testing overlapping exports.
- **Symptom:** One machine refused to publish. The others had replaced their parts, so neither generation was whole.
- **Cause:** Each machine deleted its earlier parts as soon as it had published.
- **Fix:** Machines keep them until all have published, and restore them if one reports a failure. An export that ends in another way is [reverted through the leader](export-ended-during-publication.md).
- **Other options:** Restoring whenever an attempt ends is unsafe: a worker does not learn why it ended, and would undo a confirmed export.
- **Cost:** One more round trip through the tree.
- **Test:** `OverlappingExportScenarioTest.anExportThatFailsOnOneMachineRestoresTheEarlierOutput`.
