# A retry was refused although its job was accepted

**Found by** an independent tester (model), as a lead.

**Symptom.** With too few failure domains, a repeated command that uploads exited with 3, "not accepted".

**Cause.** The upload is refused before the cluster sees the key.

**Fix.** After a refusal, the Java client attaches to an accepted job that matches its request.

**What remains.** Python's `submit_job` with an attachment still raises `REFUSED`; `run_job` looks for the job first.

**Test.** `ReplacedJobTest.aRetryAttachesAlthoughItsUploadIsRefused` failed before.
