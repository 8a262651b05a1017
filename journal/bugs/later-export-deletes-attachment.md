# A later export deleted a file that the client had attached

- **Found by:** a developer (model), as a limit of [the first fix](overwrite-deleted-attachment.md).
- **Symptom:** `job result --overwrite` deleted the job's own `--init`, `--warm-start`, `--centroids`, `--jar` or `--attachment` file. Python's `run_job` replaced the centroids of an `assign` with its labels.
- **Cause:** the client uploads the content, and the job did not record where it came from.
- **Fix:** the client stores each location as the fingerprint `source NAME`, and `sideInputs` lists it. Both clients and the workers already check that list. k-means may replace the output that it starts from, so it records that output's `job.json`, which protects only against the replacement of a directory above it.
- **Missed at first:** centroids that came from the catalog had no source. An independent tester (model) lost `clusters/archive` to an export to `clusters`, from a client without the workers' disks. Both clients now record the record's `job.json`.
- **Cost:** a path in the status, and one listing at an overwrite. The jobs of earlier releases have no sources.
- **Rejected:** treating `centroids.npy` as a replaceable result file. The output of `assign` has no copy of it.
- **Tests:** `OutputCommandsTest.aLaterExportKeepsTheFilesThatTheClientHasRead`, `.aJobRecordsTheOutputWhoseCentroidsCameFromTheCatalog`, `test_an_export_keeps_the_centroids_that_its_job_has_read` and `test_an_export_keeps_a_warm_start_that_only_the_workers_have` failed before.
