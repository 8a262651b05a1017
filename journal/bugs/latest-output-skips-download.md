# `find_latest_output` skipped a download on a worker's machine

**Found by** an independent tester (model), membership.

**Symptom.** Night 02 ran on a worker's machine without `--output-on-workers`. Python on another machine started night 03 from night 01, without a warning.

**Cause.** `OutputLookupStage` listed only children with a `_GENERATION`, and read a download's centroids only if it had replaced an output on the workers.

**Fix.** A lookup with `includesDownloads` also reports an output whose `job.json` has a time. Python sets it for the search, and for the centroids of an output that only the workers have.

**Option not taken.** Including downloads in every lookup: an unrelated download at the same path on a worker would replace the client's own centroids.

**Cost.** One optional field in `POST /v1/output-lookups`. Each worker reads the `job.json` of up to 100 outputs. Not timed.

**Limit.** A download on a machine whose workers are down is still not found.

**Test.** `test_night_starts_from_a_download_on_a_worker` failed before.
