# An output's compressed centroids were matched by position

- **Found by:** an independent tester (model).
- **Symptom:** After `gzip model/centroids.npy`, `--centroids model/centroids.npy.gz` gave wrong labels for points with another column order.
- **Cause:** The output's `job.json`, which has the column names, was looked for only beside a name that ends in `.npy`.
- **Fix:** The suffix of a compression is removed first.
- **Test:** `InitialCentroidsTest.anOutputsCentroidsAreMatchedByNameThroughALink` has that case, and failed before.
