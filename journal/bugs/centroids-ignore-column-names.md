# The centroids of an output were matched by position

- **Found by:** an independent tester (model).
- **Symptom:** With the columns `dwell, clicks` after a k-means on `clicks, dwell`, most labels were wrong.
- **Cause:** `centroids.npy` has no names, and nothing read those in `job.json`, which had only positions above 8 columns.
- **Fix:** The schema's description has the names, up to 4,096 characters. If the client reads the same names in another order in the input, it permutes the centroids.
- **Cost:** The client lists the input and reads one header if the centroids have two or more names.
- **Test:** `JobArgumentsTest.theCentroidsOfAnOutputAreMatchedByName`.

**What remains:** the match is by position for a stored dataset, for an input that the client cannot read, and for centroids that only the cluster has.
A check in the cluster would cover these, but an input option with the names would change the identity of repeated jobs. It was not built.
