# Shards on the machines' own disks need evidence

## Problem

Machine-local input is the union of what the machines list, and a listing cannot show a file that is gone. [lost-shards](lost-shards.md) tried to infer a loss from removals, file times and earlier listings.
At 9d369297 that took about 1,700 lines, in the workers and in the Raft state. It still had six known ways to complete on less input, and five false refusals.

Each of them was a pair of histories with the same observable state: a lost oldest shard and an expired one, a cloned disk and a moved one, a slow clock and a late write. No further rule can separate such a pair,
and each added rule had created a false refusal of its own.

## Options

| Option | Outcome |
|---|---|
| Keep inferring | Rejected, for the reason above. |
| Let the cluster write a manifest from its first listing | Rejected. It certifies a shard that was lost or never written before that listing. |
| Require one `_MANIFEST` | Rejected alone. 800 producers do not know each other's names, so users would build it from a listing. |
| Require a statement of the whole input, in whichever form the producer can give | Chosen. It breaks nightlies on shards that have none; the first design had avoided it for that reason. |

The forms are `_MANIFEST`, one `_MANIFEST-I-of-N` from each producer, one complete `-of-N` sequence, the parts or row count of one output, and `--file-count N`.
Each is known to the producer or the user before the loss. `--file-count any` opts out, and `job.json` records it.

The check removed 1,241 lines of main code and added 425. The manifests and the option added 542, and removed 79. The deletion of the clock and shard history comes on top.
Nothing was timed. An input without evidence pays one more pass over the worker tree, which looks for an older output's row count.

## Decisions, and where the plan was wrong

- **"Without evidence, fail at once" was wrong while a machine is down.** That machine may have the only manifest, or be the second host that shows a directory to be shared. The job waits, with the remedies as its wait reason.
- **One host is not a local cluster.** The first idea was to trust a cluster with one registered host. That is also the state after all other machines were removed. Only the host `127.0.0.1` counts, since no other machine can reach it.
- **The first file does not make a directory shared.** A shared directory can have a link to each machine's own disk. Every file must have the same inode on all hosts.
- **Counting the indexes of a sequence proves nothing.** `0, 1, 3` of 3 has three. A proof needs exactly 0 to N-1, or 1 to N, and no other file.
- **`any` ignores a complete sequence.** A user whose machines each write their own sequence must opt out. While only one of those machines answers, its sequence would otherwise end the wait for the others.
- **Shard manifests must be disjoint.** If two producers both write `part-0`, one surviving file satisfies both.
- **A `_MANIFEST` does not supersede shard manifests.** Last night's manifest of three files would hide tonight's fourth producer.
- **A count excuses only absent files.** A truncated part has the right name, so the full count would have accepted it.
- **The error for missing evidence does not print the listed count.** Users would paste it, and so certify the loss. The error for a known gap does.
- **An earlier release's checkpoint proves nothing.** A restart used to skip the check and compare only the digest. The checkpoint now has the evidence, and one without it is checked again.
- **Listings keep `acceptLostShards`.** Released clients send the absent hosts in it to end a wait. A listing computes no result, so it is safe there.
- **A renamed table counts as missing.** `isTableRenamed` took any empty directory for it.

## Costs

- The error for a lost shard names a file or a manifest, but no longer a machine, and its code is `INVALID_INPUT` instead of `DATA_LOST`.
- A glob over several outputs, such as `runs/*/ranks`, needs a count: a lost machine may have had the only copy of another output.
- A listing no longer computes checksums because of a removal. If a job saw only one copy of a replicated shard, and that machine is then removed, a repeated run takes the other copy for a change.
- An empty warm start on the machines' own disks is a cold start instead of an error, since it cannot be told from a lost one.

## Not covered

Each had an expected-to-fail test in `ShardEvidenceScenarioTest`. [absent-host-mounts](absent-host-mounts.md) closes the third, and proves the second a limit.

- In a reused directory, a producer that did not run leaves its earlier shard with a valid manifest.
- Names whose count covers only one machine are a false statement. They are refused while two such machines answer, but not if only one does.
- All machines that answer share a directory, and an absent one has its own files at that path. Waiting for it would stop every job on shared storage for each dead machine.

## Tests

The scenarios of the old design keep their faults: `LostShardScenarioTest`, `VanishedShardScenarioTest`, `ShardClockScenarioTest`, `CopiedStateShardScenarioTest` and `RestoredDiskLossScenarioTest`.
After a loss, each asserts that a job fails both without evidence and with the original count. `ShardEvidenceScenarioTest` and `OutputEvidenceScenarioTest` cover each form.
