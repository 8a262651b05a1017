# An export over HTTP deleted the job's own input

**Found by** an independent tester (model), clients.

**Symptom.** `POST /v1/jobs/ID/exports` with `overwrite` completed, and an input inside the earlier output was gone.

**Cause.** [The first fix](overwrite-deleted-input.md) was only in the clients.

**Fix.** The export's specification names the inputs of its job, since that job may be deleted meanwhile. Each worker that publishes runs `InputProtection` before it writes, so it also finds links and globs on its own disk. The clients keep their check, which fails before a long job and covers the outputs that they publish themselves. There, a link that only a worker sees is still unchecked.

**Cost.** An overwrite of an existing output lists the inputs on each worker, or on one for S3. Not timed.

**Test.** `test_export_over_http_keeps_an_input` failed before.
