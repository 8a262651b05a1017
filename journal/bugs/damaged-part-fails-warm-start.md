# A damaged part failed a warm start that only saves time

- **Found by:** an independent tester (model).
- **Symptom:** a PageRank to a tolerance failed on a truncated Parquet or text part of an output without `_GENERATION_PARTS`, and on a corrupt gzip part with an intact trailer.
- **Cause:** [only the recorded size](truncated-part-fails-warm-start.md) showed damage.
- **Fix:** a part of a job's output shows it by itself: Parquet ends with its footer, text with a line break, and a compressed file can be decompressed. The workers' listing and the client's upload omit the others. Files that are no parts of an output still fail the job, so a wrong `--warm-start` is noticed.
- **Cost:** one small read for each local part of such a warm start, and one more decompression of each compressed part. Not timed.
- **Remains:** an upload whose parts are all damaged fails as before, and objects on S3 are not checked. The upload's case has no test of its own.
- **Wrong test:** the expected-to-fail test looked for a part on a host that had none. It now takes the first part of the list.
- **Tests:** `UnrecordedOutputScenarioTest.aWarmStartWithoutAListOfPartsSkipsATruncatedParquetPart`, and `CompressedPartScenarioTest.aWarmStartSkipsACorruptGzipPartWithAnIntactTrailer` and `.aWarmStartSkipsATruncatedTextPartWithoutAListOfParts` failed before.
