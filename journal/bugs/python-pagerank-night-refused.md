# Python's PageRank night fails while its warm start's current generation is down

**Found by** an independent tester (model) of d9fbd313.

**Symptom.** `Client.find_latest_output` raises `UNAVAILABLE`, although PageRank to a tolerance could go on.

**Cause.** The lookup of a replaced generation has no `job.json`, and the method does not know which job will use its result.

**Fix.** The coordinators keep the `job.json` of each publication, and the lookup returns that. PageRank goes on, and k-means fails at its own lookup.
`stagger run` ignores such a file, and exports again as before.

**Options not taken.** Skipping that night would start k-means from older centroids. The replaced generation's `job.json` describes another job, and may be deleted.

**Cost.** Up to 8 KiB for each of 1,000 paths in the replicated state. The files of built-in jobs in the testers' runs had 1.1 to 2.1 kB.

**Limit.** The method still raises for a larger file, and if a host of the export is up but has lost its copy.
`UnrecordedOutputScenarioTest.aLookupHasALargeJobFileWhileTheHostsOfItsGenerationAreDown` is expected to fail.

**Test.** `OutputAsInputScenarioTest.aLookupHasAJobFileWhileTheHostsOfTheHighestGenerationAreDown` failed before.
