# One longer row of JSON Lines reversed every edge

- **Found by:** an independent tester (model), before the release.
- **Symptom:** With `--columns 1,2`, one row `{link, page, rel}` among rows `{page, link}` reversed all edges.
- **Cause:** The fix of [nulls in the first rows](first-rows-with-nulls.md) took the order from the row with the most keys, whatever the earlier rows said.
- **Fix:** A longer row counts only if the keys that it shares with the earlier one have the same order.
- **Cost:** None measured; the sample is the same.
- **Test:** `JsonLinesTest.aLongerRowDoesNotReorderEarlierKeys`.

A later `{rel, page, link}` still makes `rel` column 1, since that is also how Spark writes a mostly null column. The rows without it are then bad rows. Names select the others.
Rejected: the order of the majority, which reverses edges silently if most of the sampled rows lack their source.
