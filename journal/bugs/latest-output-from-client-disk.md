# `find_latest_output` misses the latest output on the workers

**Found by** an independent tester (model), clients, as a lead.

**Symptom.** On a machine that missed the latest export to the workers' disks, it returns an older night, or `None`, without an error.
As a warm start, that costs PageRank time, and gives k-means other initial centroids, hence other clusters.

**Cause.** The function has no cluster, and lists the client's disk. See [warm-start-from-client-disk](warm-start-from-client-disk.md).

**Fix.** A lookup with `childrenBefore` lists the parent on the workers. `Client.find_latest_output` takes the later of their output and its own, and the submission fetches the centroids.
The released function has no cluster argument, so it calls the method of the latest `Client`, or of `STAGGER_CLUSTER`.

**Option not taken.** A check at submission: `None` cannot be told from an intended cold start, so it carries no parent to check.

**Cost.** One lookup job for each call with a local parent, and one more for each incomplete output that it skips. Not timed.

**Limits.** The function is documented to need no cluster, so after a failed lookup it warns and searches only its own disk. The method raises, and the manual's night uses it.
At first the workers reported only outputs with a `_GENERATION`: see [latest-output-skips-download](latest-output-skips-download.md).

**Tests.** `test_latest_output_is_that_of_the_workers` and `test_night_starts_from_an_output_that_only_the_workers_have` failed before.
