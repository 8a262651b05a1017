# Python's PageRank night fails while its warm start's current generation is down

**Found by** an independent tester (model) of d9fbd313.

**Symptom.** `Client.find_latest_output` raises `UNAVAILABLE`, although PageRank to a tolerance could go on.

**Cause.** The lookup of a replaced generation has no `job.json`, and the method does not know which job will use its result.

**Open, not attempted.** Skipping that night would start k-means from older centroids.
`OutputAsInputScenarioTest.aLookupHasAJobFileWhileTheHostsOfTheHighestGenerationAreDown` is expected to fail.
