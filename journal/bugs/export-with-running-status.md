# An export had the `job.json` of a running job

**Found by** an independent tester (model), core.

**Symptom.** An HTTP export that arrived just before its job completed published the final ranks with `"state": "RUNNING"`, sometimes with an earlier round count. A client that repeated the request in a tight loop got that for 10 of 15 jobs.

**Cause.** The route copied the job's status, and only the later log entry checked that the job was complete.

**Fix.** The route refuses a status that is not `COMPLETE`, with the entry's error.

**Test.** `ApiServerTest.submitsNoExportWithTheStatusOfARunningJob` failed before.
