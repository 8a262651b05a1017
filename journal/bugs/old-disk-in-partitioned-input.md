# An old disk went unnoticed in an input with a directory for each day

**Found by** an independent tester (model), inputs, on the fix of [shard-history-spelling.md](shard-history-spelling.md).

**Symptom.** A machine lost `day=2` and kept `day=1`. The job completed on 5,000 of 6,000 edges. The test of the fix showed the reverse too: a machine that expired `day=1` before the others was refused.

**Cause.** If a host had no file left in a directory, the times of other hosts' files there decided. The order of the writers thus chose between loss and expiry.

**Fix.** `ShardComparison` judges a vanished directory by the host's own files, if other hosts keep it or a counterpart such as `host=1/day=2`. Directories whose paths differ only in numbers form a series.

| The host has | Verdict |
|---|---|
| An older unchanged file in the series | Lost: expiry removes the oldest first |
| Only other files in the series | Expired or replaced |
| No file in the series | Lost if it has an older unchanged file and has written nothing |

Any older file of the host as evidence was rejected: a constant `base/` would turn each uneven expiry into a loss.

**Cost.** Deleting a later day on only some machines needs `--accept-lost-shards` once. The loss of a host's oldest day, which was found for some hosts, now passes as expiry. Speed was not measured.

**Test.** `findsADayThatOneHostLacksAlthoughItHasAnOlderOne` and `acceptsAnUnevenExpiryOfDirectoriesButNotTheLossOfTheLastOne` in `ShardHistoryScenarioTest`.

**What remains.** A host with `base/` and `day=2/`, beside hosts with `base/` and `day=1/`, has either lost `day=1` or replaced it first. `findsALostDirectoryOfAHostThatHasReplacedAllOfItsSeries` is expected to fail.
