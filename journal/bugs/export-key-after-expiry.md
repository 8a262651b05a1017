# A keyed export could not be repeated after its result had expired

**Found by:** two independent testers (models), core and clients, by reading.

**Cause.** `POST /v1/jobs/ID/exports` stores the job's current status in the option `job-json`, and a repeated key had to match every option. Expiry removes `committedRounds` from the status, so the repeat got `CONFLICT` instead of its export (C8). A release that changes the status has the same effect.

**Fix.** `job-json` is not part of a submission's identity. The source job, the location and the other options still are. No log flag is needed, because neither outcome changes the state.

**Not changed.** After `job delete` of the source job, the request names a job that does not exist, and gets `NOT_FOUND`.

**Cost.** None.

**Test:** `RepeatedKeyScenarioTest.anExportIsRepeatedWithAnotherStatusOfItsJob`.
