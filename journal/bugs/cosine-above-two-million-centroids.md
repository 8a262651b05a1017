# k above 2,000,000 failed under `--metric cosine`, and in seeding

- **Found by:** an independent tester (model). The second place was found while fixing the first.
- **Symptom:** `invalid partition: rowCount 2000001`, although k may be 4,194,304.
- **Cause:** Normalizing the initial centroids, and encoding seeds, each wrapped a whole model in one `PointPartition`.
- **Fix:** `Centroids.viewRows` wraps a range.
- **Cost:** None.
- **Test:** `LargeClusterCountTest`.
