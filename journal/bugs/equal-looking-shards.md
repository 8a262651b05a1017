# Different shards with equal names, sizes, times and samples counted as copies

- **Found by:** a review (model) of the journal and the documents.
- **Symptom:** Only one of the shards was read.
- **Cause:** Whole files were compared only if their modification times differed.
- **Fix:** They are also compared if their inode numbers or change times differ, which no copy preserves. Shared files and cloned disks agree on both, so they are not read.
- **Cost:** Each host reads its copies of replicated files once more, even after `cp -p`. So does each client of a shared file system that gives it private inode numbers. Speed was not measured.
- **Test:** `ShardListingScenarioTest.shardsWithEqualNamesSizesTimesAndSamplesAreCompared`.
