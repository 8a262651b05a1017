# `--accept-lost-shards` excused the missing shards of other hosts

**Found by** a review (model) of [accepted-loss-hid-missing-shard.md](accepted-loss-hid-missing-shard.md) and [accepted-loss-worked-once.md](accepted-loss-worked-once.md).

**Symptom.** While the accepted host was down or empty, a job completed without a file that an earlier job had read on another host. A repeated job could name any host. An accepted gap in one nested manifest skipped the later manifests. Conversely, an accepted gap was refused once the input had grown.

**Cause.** The check asked whether the input had an accepted loss, and not which host each missing file was on. The accepting job then replaced the only listing that knew.

**Fix.** One rule for manifests, numbered names, listing jobs and repeated jobs: each missing file needs an accepted host that may have had it. `RecordedHolders` takes these hosts from earlier listings, which now also store the missing files that their job accepted. A listing without an unchanged file, or a directory with a rewritten one, is no evidence: the next night may put the same names on other hosts. A file without a record is attributed to the accepted hosts that are lost or absent, or for numbered names empty. After a listing of the same files by 83cadd4, which stored no names, any host counts.

**Cost.** Up to 4,096 more names in a listing. A shard that was moved after the last listing and then lost needs both hosts in the option; the error names the first.

**Tests.** `MissingShardHolderScenarioTest`, of which five of eight cases failed before, and `AcceptedLossScenarioTest.aSecondJobMustAcceptTheSameHost`.

## Open: a shard that no job has listed

| History | Listing | Right outcome with host-3 accepted |
|---|---|---|
| `part-3-of-4` was on host-3, which is now down or empty | Parts 0 to 2 on hosts 0 to 2 | Complete |
| It was on host-2 and was deleted; host-3 is down or empty | The same | Fail |

Files, metadata and request are equal, so no rule gets both right. The attempt to let only a recorded loss excuse such a file passed `anAcceptedEmptyHostDoesNotExplainTheMissingShardOfAnotherHost` and `anAcceptedAbsentHostDoesNotExplainTheMissingShardOfAnotherHost` of `LostShardScenarioTest`. It failed both cases of `acceptsALossBeforeTheFirstListing`, and `acceptsALossAfterTheSameNamesWereWrittenToOtherHosts`. That is the main use of the option, a machine that dies before the night's job, so it was undone and the first two tests stay expected to fail.

The modification time of a directory was not tried as evidence of a deletion: removing `_temporary` changes it too.
