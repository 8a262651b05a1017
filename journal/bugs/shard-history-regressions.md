# The first comparison of shard listings missed losses and refused rotations

**Found by** an independent tester (model), inputs, on the fix of [shard-history-spelling.md](shard-history-spelling.md).

**Symptom.** Four regressions against 83cadd4. A job completed without a machine's shards if they had the oldest directory and another machine gained a file; if files had equal times, with over 4,096 files or after a job on a sample; or if the input was a link with another target on each machine. A replaced daily delta, an uneven expiry and `bzip2` in place were refused as `DATA_LOST`.

**Cause.** Evidence from any host excused or accused a file of any other. Files that the record omitted counted as added. The least of the hosts' real roots identified the input.

**Fix.** `ShardComparison` judges each host by its own files. A file is added only if the earlier listing would have recorded it. The same location always has the same root.

**Test.** Four cases of `ShardHistoryScenarioTest` failed before: `findsAnEmptiedHostWhoseOwnDirectoryWasTheOldest`, `findsALostShardAmongEqualTimesAfterAJobOnASample`, `findsALostShardBehindLinksWithOtherTargetsOnEachHost` and `acceptsReplacedDeltasAndAnUnevenExpiry`.
