# A short S3 outage made the Python client raise `OSError`

**Found by** an independent tester (model), clients.

**Symptom.** While S3 refused connections for 15 s, a keyed `run_job` raised a bare `OSError` within 2 s. The command line completed.

**Cause.** The client kept PyArrow's three attempts, and translated only the errors of a missing file.

**Fix.** It retries for 51 s, measured against a closed port. The SDK's standard strategy was rejected because its delays are random. Every reader of outputs raises `UNAVAILABLE` for a file system's error.

**Cost.** A wrong endpoint is reported only after those retries.

**Tests.** The three cases of `test_s3_errors.py` failed before.
