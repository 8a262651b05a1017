# A lost shard went unnoticed under another spelling, or beside other files

- **Found by:** an independent tester (model), inputs, and a review (model) of the journal and the documents.
- **Symptom:** After a job had read `links`, one machine lost its shard. `./links`, `links/part-*`, or `links` with one added file then completed without it. So did a machine that kept some of its shards, as with an old disk.
- **Cause:** The history was keyed by the location's text, and held only the hosts and the total file count.
- **Fix:** Each listing records its real directory, its glob, and the name, hosts and time of each file. `VanishedShards` compares the files that both locations select, and the newest listing that selects a file decides. The limit of 64 locations became one of 4 MiB.
- **Cost:** `ShardListing` gains two fields, and assignments carry them. Deleting one shard on purpose needs `--accept-lost-shards` once. Speed was not measured.
- **Test:** `ShardHistoryScenarioTest`.

## Which missing file is a loss

Refusing every missing file would refuse each night of a sliding window. So a missing file counts only in two cases:

| Evidence | Why ordinary use does not produce it |
|---|---|
| Its host gained no file in that directory, and an unchanged file there is not newer. If it has none left there, see [the rules for directories](old-disk-in-partitioned-input.md). | Expiry removes the oldest files, and a rewrite or a rename adds one. |
| Its host has no file left, and the input is older than the listing | Excused only if the directory is gone from a host that still has files too. |

A file that every host had was deleted on purpose, which also covers clusters of one machine. [The first version](shard-history-regressions.md) of these rules was wrong.
Counts for each host were rejected without building: they cannot be compared between a directory and a glob.

## What remains

Loss and expiry of a directory's oldest file leave identical files, if its host has others: `findsTheLossOfTheOldestShardOfAHostThatHasOthers` is expected to fail.
A host that loses files and gains one in the same directory looks like one that has compacted them, unless [it has lost all](emptied-host-with-new-shard.md).
Beyond 4,096 files, a listing keeps each host's newest. An assignment has only 16 KiB of listings whose paths are unrelated to the input's text, so a link that was never listed can miss an older listing of its target.
A listing from an earlier release has no names, and is compared by the old rule until a job replaces it.
