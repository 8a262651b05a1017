# With one shard machine down, a repeated `submit_job` raised `REFUSED` for an accepted job

**Found by** an independent tester (model), clients.

**Symptom.** After 2 minutes it raised `REFUSED`, which says that no job exists, although the job of the key was complete.

**Cause.** `submit_job` listed the input before it looked for the key's job. [The earlier fix](run-job-retry-needs-all-machines.md) covered only `run_job`.

**Fix.** It lists the input only if no job owns the key. The coordinator still compares the arguments.

**Cost.** One more request, for the list of jobs. If the job frees its key between that request and the submission, the new job gets its file fingerprints, so `run_job` may later raise `CONFLICT` for files that changed between the two jobs.

**Test.** `test_repeated_submission_needs_no_listing` failed before.
