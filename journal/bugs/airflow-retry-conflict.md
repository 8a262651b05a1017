# A retried Airflow task failed after a backfill

**Found by** an independent tester (model), clients.

**Symptom.** `CONFLICT`, although the task's job was running.

**Cause.** The retry chose a newer warm start, and submitted it under the same key.

**Fix.** `run_job` attaches by job id if the [fingerprints](key-ignores-arguments.md) agree, and they omit a warm start from an earlier output.

**Test.** `test_retry_attaches_after_a_backfill` failed before.
