# Python started k-means cold without the shared directory

- **Found by:** an independent tester (model).
- **Symptom:** `find_latest_output` returned `None` although the workers had last night. `run_job` then published a cold start, and raised `NOT_FOUND`.
- **Cause:** A missing parent counted as one without outputs, and the export's success was judged by the client's files.
- **Fix:** If the parent is missing or empty, the workers that are up list it, and a later output without a record raises `UNAVAILABLE`. A successful export that the client cannot see returns an output whose reads name that cause.
- **Cost:** One listing for each search in such a parent. It waits for a failed host to be declared down.
- **Test:** `test_download_on_a_worker_is_no_output_on_the_workers`, which had asserted the `None`, and `test_export_succeeds_although_this_machine_lacks_its_directory`.

A parent with other entries was trusted, until [that skipped a night](night-only-on-the-workers.md).
