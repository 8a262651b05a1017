# An export whose root missed the move of a link took over the earlier night's record

- **Found by:** an independent tester (model).
- **Symptom:** The earlier night's real path gave the later night's centroids.
- **Cause:** The real path on the root identified the export. [The most frequent path](moved-link-selects-other-output.md) had failed too.
- **Fix:** A host that had a part at the root's path, resolves the location elsewhere, and still has that generation at the old path, shows that the link has moved. Its present path then identifies the export. An added machine had no part, and a machine that has moved its directory no longer has the generation, so neither counts. No rule of deletion has changed.
- **Cost:** Up to 8 earlier targets in the assignment of an export through a link, and one read of `_GENERATION` for each.
- **Remains:** A machine that has copied its directory to a new target, and kept the original, equals one that has moved on to the next night. The old path then keeps its record, as it does on that machine's disk. [A later rule](alternating-link-swaps-records.md) replaces this one.
- **Test:** `MovedLinkScenarioTest.anExportFromAnOutdatedRootLeavesTheEarlierNightItsRecord` and the first case of `.anExportThroughOneOutdatedLinkLeavesTheEarlierNightItsRecord` failed before.
