# A stopped machine changed the key of a `run` job on replicated shards

**Found by** an independent tester (model), operator.

**Symptom.** Each shard was on two machines, with a `_MANIFEST`. With one machine stopped, a repeat of a complete night failed with "already exists".

**Cause.** `inputDigest` and each `hostDigest` cover the latest modification time of the copies that answer. Python's `run_job` compares the same digests.

**Fix.** Every listing records an `InputVersion`: a digest of names, sizes and content samples, and one digest per host with the times of its own copies.
Two versions match if the first digest is equal and one has all host digests of the other, so each file has an unmodified copy in both.
`run` and `run_job` store the versions as fingerprints, and attach to a job whose versions match. The keys are unchanged.

Omitting the times was rejected, since the samples miss an edit that keeps the size. The earliest time has the same fault as the latest.
A checksum of all bytes would read the input twice.

**Cost.** A job's record grows by 9 bytes per host with shards and input, and twice that with the fingerprints.

**Limit.** Two listings that each lack another machine [need checksums](replicas-without-common-copy.md).
A job of an earlier release has no versions, and needs the same copies.

**Tests.** `RepeatedCommandTest.runRecognizesAJobThatHasListedMoreCopies` and `test_retry_accepts_the_copies_of_a_host_that_has_returned` failed before.
`ListingRulesTest.aVersionIgnoresAnAbsentCopyButNoModification` failed on a first attempt, which reused `hostDigest`.
