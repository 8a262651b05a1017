# Nulls in the first rows changed the meaning of the others

- **Found by:** an independent tester (model).
- **Symptom:** A skipped first row of JSON Lines without its first key reversed every edge. Null lists at the start of a shard made its valid lists bad rows. Null vectors at the start of Arrow or JSON Lines failed the job despite `--max-bad-rows`.
- **Cause:** The order of the keys, whether targets are lists, and the length of a vector came from the first rows, whatever they held.
- **Fix:** The first row gives the order of the keys, or a longer one that does not contradict it. A target column without values takes its form from the schema, or else from its values. The length of a vector is the median of values that are not null, twice as many as may be skipped, up to 1,025.
- **Cost:** A split may read further than the sample.
- **Test:** `JsonLinesTest.aSkippedFirstRowDoesNotOrderTheColumns`, `.aListColumnMayStartWithMoreNullsThanTheSampleHolds`, `.badRowsAtTheStartDoNotDecideTheLengthOfAVector`.

The first version searched a whole file of JSON Lines, but a split of an upload has only its own blocks and the first. The search ends after 4 MiB; vectors that start later are still refused.
