# An emptied machine hid its loss by writing its next shard

**Found by** an independent tester (model), inputs, on the fix of [shard-history-regressions.md](shard-history-regressions.md).

**Symptom.** One machine lost its three daily shards, and every machine wrote the fourth. The job completed on 9,000 of 12,000 edges.

**Cause.** One added file excused any number of vanished ones.

**Fix.** Listings record sizes. `ReplacedDisks` reports a host without any earlier file if no ordinary change explains that:

| Explanation | Excluded by |
|---|---|
| Rename or replacement | It has fewer files than it lost |
| Merge | They have fewer bytes |
| Compression or conversion | They have the same suffix |
| A rotation that other hosts have yet to do, or a merge beside the new shard | Other hosts have added as many files and kept all of theirs |

**Cost.** A listing has a size for each file. A host that alone deletes all its files on purpose needs `--accept-lost-shards` once, as it did before it wrote a new one. Speed was not measured.

**Test.** `findsAnEmptiedHostThatHasWrittenItsNextShard` in `ShardHistoryScenarioTest`.

**What remains.** A host that has only `day-1` where it had only `day-0` has either lost a shard or replaced it. `findsAnEmptiedHostThatHasWrittenAsManyShardsAsItLost` is expected to fail.
