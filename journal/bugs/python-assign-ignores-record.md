# `define_assign` used replaced centroids

- **Found by:** an independent tester (model).
- **Symptom:** An export on the workers had replaced a download at its path. `run_job` succeeded with the download's centroids.
- **Cause:** Only a local `_GENERATION` counted as a sign of a record, so the submission never asked the catalog.
- **Fix:** The request has the source of its centroids, and the submission resolves it like a warm start.
- **Cost:** One lookup for each submission of `assign` with centroids from a path.
- **Test:** `test_assign_refuses_a_download_that_an_export_has_replaced`.
