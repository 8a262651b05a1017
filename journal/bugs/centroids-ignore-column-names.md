# The centroids of an output were matched by position

- **Found by:** an independent tester (model).
- **Symptom:** With the columns `dwell, clicks` after a k-means on `clicks, dwell`, most labels were wrong.
- **Cause:** `centroids.npy` has no names, and nothing read those in `job.json`, which had only positions above 8 columns.
- **Fix:** The schema's description has the names, up to 4,096 characters. If the client reads the same names in another order in the input, it permutes the centroids.
- **Cost:** The client lists the input and reads one header if the centroids have two or more names.
- **Test:** `JobArgumentsTest.theCentroidsOfAnOutputAreMatchedByName`.

## The check in the cluster

That left the match by position for a stored dataset, for an input that the client cannot read, and for centroids that only the cluster has. A second tester (model) added names that exceed the 4,096 characters or have a comma.
The client now sends the earlier job's schema as a fingerprint, which is no part of a job's identity. The point manifest keeps its own schema, and the workers compare the two before acceptance. Names that do not fit are stated as digests of their set and order.
The refusal comes after the import. `JobArgumentsTest.theClusterRefusesPermutedCentroidsForADataset` failed before, and `.theClusterRefusesPermutedCentroidsWhoseNamesTheStatusOmits` covers the digests.

**What remains:** a dataset of an earlier release, or its output of more than 8 columns, has no names, so the permuted run equals the right one.

The catalog omitted the schema of a status above 8 KiB. It now keeps the names, or their digests; `CatalogStatusTest` failed before.
The Java client and the HTTP API take centroids only as an attachment of floats. A caller that has put them in the points' order and one that has not send requests that differ only in those floats, so the caller must pass the fingerprint.
