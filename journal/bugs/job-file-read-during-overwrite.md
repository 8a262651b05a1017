# A read of `job.json` failed during an overwrite

- **Found by:** an independent tester (model), once in 198 runs of `kmeans --init OUTPUT` during overwrites.
- **Symptom:** `cannot read out/job.json: its size changed ... during the import`.
- **Cause:** `StagedOutput.readJobFile` read the file like an input: it took its size, sampled it, and opened it again. An export could replace the directory between those steps. The retry of `CentroidFiles.readCurrentFiles` covers only some callers.
- **Fix:** A local `job.json` is opened once, so every caller gets one whole version.
- **Cost:** None measured. It saves one open and the samples.
- **Test:** `StagedOutputTest.readsAWholeJobFileWhileItIsReplaced`.

A wider retry was rejected without a trial: it would cover only the centroids, and only outputs that the catalog records.

Still open, from reading: `job.json` and the centroids are separate reads, so the column names can come from a later generation than the array. That matters only if the overwriting job has other columns. An S3 `job.json` is still listed and then read.
