# `--init` reads a download that a later export on the workers has replaced

**Found by** an independent tester (model), clients.

**Symptom.** One machine overwrote an output with a download, and was down during the next overwrite on the workers. Its `--init` then started from the download's centroids, with exit code 0.

**Cause.** `InitialCentroids.listCurrentFiles` and Python's `define_kmeans` asked no worker if the client's own directory had no `_GENERATION`.

**Fix.** The centroids are those of the latest export at the path. Generations order two exports on the workers, and `exportSubmitTime` orders every other pair.
Both clients ask about every local output. The lookup applies the same order to downloads on the workers, which replaces [its rejection of them](init-ignores-downloaded-overwrite.md), except for files without a `job.json`.

**Option not taken.** A lookup without that order would refuse a newer download on a worker's machine, and ignore one on a client without workers.

**Cost.** One lookup job for each k-means start from a download or a shared output, in which every worker reads its `job.json`. Not timed.

**Limits.** The order relies on the leader's clock. For an output of an earlier release it uses the job's `endTime`.
A download on a machine without a worker that is up has [its own fix](download-on-absent-host.md).

**Tests.** `test_warm_start_reads_the_later_of_a_download_and_an_export` runs both clients, and failed before, as did `OutputLookupScenarioTest.selectsTheLaterOfADownloadAndAGeneration`.
The download of `WarmStartsTest.doesNotReadADownloadThatAnExportOnTheWorkersHasReplaced` now has a `job.json`, like every real one.
