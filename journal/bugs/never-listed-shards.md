# Open: a shard that no job has listed can be missing

- **Found by:** a review (model) of the journal and the documents.
- **Symptom:** Without a `_MANIFEST`, a job completes although a shard was deleted or never written before the first listing.
- **Fixed part:** A partial loss after a listing, such as an old disk: see [shard-history-spelling.md](shard-history-spelling.md).
- **Test:** `ShardHistoryScenarioTest.findsAShardThatWasDeletedBeforeAnyListing`, expected to fail.

## Why gaps in part numbers are no evidence

| Intention | Files |
|---|---|
| Three shards, of which the second is lost | `part-00000`, `part-00002`, `_SUCCESS` |
| Three tasks, of which the second had no rows | `part-00000`, `part-00002`, `_SUCCESS` |

Spark's DataFrame writer and Hadoop's `LazyOutputFormat` create no file for an empty task. Shards that are numbered by machine have a gap for each machine without one, which the
manual allows. Refusing gaps would refuse these valid inputs, and would still miss the last shard. Names that state their count, a checksum file without its data file, and manifests are checked.
