# A sampled cosine job needed more than 36 bytes a point

- **Found by:** an independent tester (model).
- **Symptom:** At 99% of the admitted points, `--sample-per-cluster` with `--metric cosine --distances` ran out of memory in its last round, in both attempts.
- **Cause:** The sample had float64 norms of its own, and its search stayed reachable while the last round labelled all rows.
- **Fix:** The sample shares the partition's norms, and that round drops the search. The state is at most 32 bytes a point, and 28 beside the encoding of the result.
- **Cost:** A rebuild after the last round of a sampled job starts without bounds.
- **Test:** `SampledRoundsTest.lastRoundOfACosineSampleKeeps28BytesAPoint`.
