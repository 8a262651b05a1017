# One description of an input for every repeat

## Problem

Five repeats of an unchanged command failed. Four had one cause: the two commands described the same files differently.

| Repeat | First description | Second description |
|---|---|---|
| The client uploaded the input, and a worker now sees it | The client's files, in the key | The workers' listing |
| A job saw one copy of a shard, and that machine was removed | Checksums | Another copy's modification time |
| Python, with one machine down and another without a shard | Digests without host names | Fewer digests, of unknown hosts |
| The jobs of outputs on the workers were deleted or have expired | A result | Its recomputation, with other last digits and another row order |

## Decision

- **The client computes the workers' `InputVersion`** for files that it uploads, with the same code (`InputVersions`). That replaced the client's own description with checksum directories. Equal copies match only with equal modification times, so a worker's other file at that path is still a change.
- **A version names the hosts of each digest,** unless all have it. Python now compares each remaining host exactly, instead of inferring from counts which digests belong to absent hosts.
- **A listing reads checksums if a file is older than the removal** of a machine with its own disk there, as it does while a host is absent. A wrong clock can only cause a false change.
- **`run` keeps an output on the workers whose job is gone,** if the catalog names that job and a listing finds all its parts. Without `--overwrite` nothing is recomputed, so its readers' input does not change. If a part is lost too, the input does change, and the readers need `--overwrite`. k-means is still recomputed: it has the same bits, and only its export restores the recorded centroids.

Earlier attempts compared recomputed ranks by content, and [failed](bugs/recomputed-ranks-refuse-reader.md). The wrong guess was that the fix needs a reproducible PageRank; it needs no second one.

## Costs

- `inputVersions` grows by one host name for each machine with its own shards.
- Machine-local shards with evidence that predate a removal are read once more by each listing and import. Not measured.
- A repeat whose job is gone runs one more listing instead of the job.

## A repeat that no rule can accept

| Run | What the cluster sees |
|---|---|
| A machine with a shard is down, and nothing has changed. | The other shards, unchanged |
| Its producer has corrected that shard, and then the machine went down. | The same |

Skipping the job in the first run skips it in the second, whose input has changed. So `run` is refused until the machine returns; `job result` needs no listing.
`SingleDomainScenarioTest.theLocalShardsOfACompleteJobAreListedWhileOneFailureDomainIsUp` stays expected to fail. Python's `run_job` attaches in both, because its caller's key names the job.

## Tests

These failed before: `RepeatedCommandTest.runSkipsAJobWhoseUploadedInputTheWorkersNowSee`, `RepeatedExportTest.clusteredRanksAreKeptAfterTheirJobIsDeleted`, `ListingRulesTest.aVersionMatchesAfterTheHostOfItsCopyIsRemoved` and `test_late_input_is_unchanged_while_a_host_is_down_and_another_has_no_shard`.
The third now has the record of the removal in its assignment, and the fourth has host names in its versions. The tests that forced a recomputation by deleting a job now also delete a part.
