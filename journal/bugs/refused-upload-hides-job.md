# A retry was refused although its job was accepted

**Found by** an independent tester (model), as a lead.

**Symptom.** With too few failure domains, a repeated command that uploads exited with 3, "not accepted".

**Cause.** The upload is refused before the cluster sees the key.

**Fix.** After a refusal, the Java client attaches to an accepted job that matches its request.

**Python.** `submit_job` with an attachment does the same. `test_repeated_key_returns_the_accepted_job` shows it for a lookup and for an array of centroids; the second case was added later, and passed without a change.

**Test.** `ReplacedJobTest.aRetryAttachesAlthoughItsUploadIsRefused` failed before.

**A job that was not accepted yet.** Both clients attached only to an accepted job, so a killed command's job could be accepted after the retry had exited with 3. They now also await an unfinished one.
`aRetryWhoseUploadIsRefusedAwaitsAJobThatMayStillBeAccepted` and `test_retry_with_a_refused_upload_awaits_the_unaccepted_job` failed before. A killed command's request that is still in transit stays invisible to the retry.
