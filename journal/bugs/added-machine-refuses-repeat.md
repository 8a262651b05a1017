# An added machine made the repeat of a complete night fail

**Found by** an independent tester (model), operator.

**Symptom.** The repeat exited with 2, because that date's input directory did not exist on the new machine.

**Cause.** The listing that only identifies the job had the import's check for a missing directory.

**Fix.** A listing omits that check, as it does the check for lost disks. If the machine had shards, their absence changes the key, and the new job is refused.

**Limit.** A job that must run again still needs an empty directory on the new machine, as every new job does: a missing directory may be an unmounted disk with shards.

**Test.** `ListingRulesTest.aListingJobAcceptsADirectoryThatAnAddedHostLacks` failed before.

**The limit is open.** A recomputation on three machines, of which two had computed the night, exits with 2.
`ListingRulesTest.aRecomputationAcceptsADirectoryThatAnAddedHostLacks` is expected to fail.

**Attempt.** Accepting the missing directory if an earlier job with the same key listed the same files makes that test pass. It was reverted, because no safe rule can pass it:

1. A job lists the shards of A and B. C joins, and the night is recomputed. The job must complete.
2. The same, but a late shard is first written to C, whose disk is then unmounted. The job must be refused.

No job runs between the write and the unmount, so the metadata and all three listings are equal in both histories. A rule that accepts the first completes the second on partial input.
Evidence from C's parent directory does not separate them: a mount point need not be empty, and a directory that was renamed or deleted leaves the same siblings as one that never existed.
Only the user knows. An empty directory, a `_MANIFEST` or `--accept-lost-shards` states it.
