# A rollback that could not write deleted the staged output

**Found by** an independent tester (model), outputs, on the fixes of publication.

**Symptom.** At a quota, the prefix had no `job.json`, and the staged content that the error named was gone.

**Cause.** The rollback deleted the content first, and then needed writes.

**Fix.** It first writes a small object and restores the arrays. Only then does it delete the content, and it restores them again in case a late copy has arrived.

**Cost.** A rollback copies each array twice. If writes begin to fail between the two passes, the earlier `job.json` and arrays are only in the staging area's `previous/`.

**Test.** `S3PublicationTest.aRollbackThatCannotWriteKeepsTheStagedOutput` failed before.
