# The key of a `run` job depended on the submitting machine

**Found by** an independent tester (model), operator.

**Symptom.** A night on shards that another machine repeated was computed again, and then failed with "already exists".

**Cause.** The key covered the files that the client sees, beside the workers' digest of all of them.

**Fix.** `RunKey` covers each input once, as its reader sees it: by the workers' digest, or by the client's files if it uploads them. A jar, an attachment
and initial centroids count by content. The warm start of a PageRank to a tolerance does not count, as in the other clients' keys.

**Cost.** The keys are new; see [the upgrade](run-key-across-upgrade.md). A change of only such a warm start no longer gives a new job.

**Test.** `test_run_has_the_same_key_on_each_machine` in `python/tests/test_separate_disks.py` failed before.
