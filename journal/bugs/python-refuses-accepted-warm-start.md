# Python's `submit_job` raised `REFUSED` for the key of an accepted job

**Found by** an independent tester (model), clients.

**Symptom.** With one failure domain up, a repeated k-means submission with a warm start raised `REFUSED`, although its job was complete.

**Cause.** The output lookup and the upload of the centroids were refused before the cluster saw the key.

**Fix.** After a refusal, `_submit_job` returns the accepted job of the key. It raises `CONFLICT` if the digest of the arguments differs, and
`OUTCOME_UNKNOWN` if the job has none. As in `run_job`, that digest excludes a warm start from an output.

**Cost.** One more request after a refusal.

**Test.** `python/tests/test_refused_lookup.py`, which failed before.
