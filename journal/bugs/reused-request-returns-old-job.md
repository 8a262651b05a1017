# A reused Java request returned its earlier job

**Found by** a reader (model) of the code, as a lead.

**Symptom.** A `JobRequest` without a stated key was run again after its input had changed, and returned the first result.

**Cause.** The default key was drawn once, in the constructor.

**Fix.** A submission draws a new default key if the previous one returned. After an exception the key stays, so a retry attaches.

**Rejected.** Drawing it when a call returns: `getIdempotencyKey` would then no longer name that job.

**Cost.** A program that calls `submitJob` and then `runJob` with one request, and no key, gets two jobs.

**Test.** `JobArgumentsTest.aReusedRequestWithoutAKeyRunsANewJob` failed before. `aRequestAttachesAfterAnExceptionOrWithAStatedKey` covers the retry.
