# Python's `run_job` returned another job's output

**Found by** an independent tester (model), outputs, on the fixes of publication.

**Symptom.** If a second job overwrote the path right after the export, the first caller got its rows.

**Cause.** The client opened the location without comparing the job.

**Fix.** It raises `CONFLICT` if the id differs.

**Test.** `test_export_that_another_job_overwrites_raises` failed before.
