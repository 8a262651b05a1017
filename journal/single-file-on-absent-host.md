# A job does not wait for the only holder of a single file

**Found by** the developer (model) of [absent-manifest-holder-failed-job.md](absent-manifest-holder-failed-job.md), as its limit. Open.

**Symptom.** The input is one file on a machine that is restarting and already declared down. The job fails with `PATH_NOT_VISIBLE`. It is not accepted, so it can be repeated with the same key.

**Cause.** `InputCompleteness.checkComplete` reports a location that no member sees before it considers absent hosts. That error also tells a client to upload its own copy.

**No fix was built.** Waiting in every case would delay each upload by up to 2 minutes after a machine goes down. The submission must state that its client cannot upload, which needs a new field in the HTTP API and in both clients, outside the comparison of idempotency keys.

**Test.** `LostShardScenarioTest.waitsForTheOnlyHolderOfASingleFile` is expected to fail.
