# An added machine made the repeat of a complete night fail

**Found by** an independent tester (model), operator.

**Symptom.** The repeat exited with 2, because that date's input directory did not exist on the new machine.

**Cause.** The listing that only identifies the job had the import's check for a missing directory.

**Fix.** A listing omits that check, as it does the check for lost disks. If the machine had shards, their absence changes the key, and the new job is refused.

**Limit.** A job that must run again still needs an empty directory on the new machine, as every new job does: a missing directory may be an unmounted disk with shards.

**Test.** `ListingRulesTest.aListingJobAcceptsADirectoryThatAnAddedHostLacks` failed before.

**The limit is open.** A recomputation on three machines, of which two had computed the night, exits with 2.
Accepting the missing directory if an earlier attempt listed the same files was rejected: a shard that was added on the new machine, whose disk is then unmounted, gives the same listing, and the job would complete without it.
`ListingRulesTest.aRecomputationAcceptsADirectoryThatAnAddedHostLacks` is expected to fail.
