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

## The rules in full

An import commits only if its listing is authoritative, or matches [a statement of the whole input](../docs/operations.md#input-on-the-machines-own-disks). The root of the
listing decides this in `InputCompleteness`, from the merged files alone: it reads no clock, removal or earlier listing.

| Statement | Disproves | Proves |
|---|---|---|
| `--file-count N` | Yes | Yes, and it excuses the gaps below |
| `_MANIFEST` or `_MANIFEST-I-of-N` in the root directory | Yes | Yes |
| The same in a subdirectory | Yes | No |
| `-of-N` names | Yes. Under a glob, only on the machines' own disks. | Only if all files form one sequence in the named directory |
| BigQuery's consecutive numbers | The same | No: the last file may be missing |
| `_GENERATION_PARTS` | Yes | Only inside one output, and if every file is a part |
| The row count in an older output's `job.json` | No | Only inside one table, and if two or more machines have that `job.json`. A single one is a download. |

The listing's checkpoint has the evidence and a digest of all names, sizes and samples. A restart must find that digest, and needs no evidence again, unless an earlier release wrote the checkpoint.
A listing job is exempt, since it computes no result. Without evidence it waits for absent machines.

A directory is shared if two or more hosts list it, and all report the same inode and change time for every file (`FileIdentity`). Outside a network file system they must also be one machine.
One host alone proves nothing, because it may be the last of a larger cluster.

An absent host must share the directory too. Each worker reports an identity for its allowed roots and the mounts below them (`MountScanner`): type and source for a network file system or an automounter,
and otherwise machine and device. The log records it, and an assignment says at which paths all absent hosts agree with a member (`MountSharing`). A worker without a report shares nothing.
Where they differ, `PATH_NOT_VISIBLE` also says so. The client then uploads only one file or files with evidence, and otherwise submits again without `uploadable`, which waits.

A location has one meaning on all hosts. A name with wildcards is literal if any host has it. Manifests and names prove nothing if the holders' links below the allowed root lead to different paths.

A job whose files match its evidence runs at once, whichever machines are down, removed or without the directory. Otherwise it fails with `INVALID_INPUT`, and names the remedies.
If a machine is down, the job first waits for it, since it may have the files or their manifest. It fails with `REFUSED` once that machine has been down for 2 minutes, or is drained.
If no machine that is up has the path, and the client has no copy to upload, it waits just as long for `PATH_NOT_VISIBLE`.
So it does if the client's directory or glob has no evidence, and a machine that is down has its own disk there, below an allowed root. `--upload always` states that the client has all files.

A directory on a network file system, such as NFS, Ceph or Lustre, counts as shared if two or more machines answer, all of them see the same files in it,
and each machine that is down had the same mount there. Workers report their mounts every 5 seconds. A link from a local disk into that mount counts only while no machine is down,
unless the link is an allowed root or lies outside them. Equal copies on the machines' own disks do not count. A cluster is local if its only host is `127.0.0.1`.

Manifests and names are evidence only if the path resolves to the same directory on all machines that have files there, so an outdated link such as `current` is an error.
If a link leads to another disk on each machine, make it an allowed root, or pass `--file-count`.

- A file that is not listed or has another size is an error, and so is a manifest that cannot be read.
- One copy of a manifest on a machine that answers is enough, and all copies must agree. If a directory has both kinds, both must match.
- A manifest may list or omit a symbolic link to another file of the input. That file is read once in both cases.
- Only the manifests of the input directory are evidence. For a glob, that is the directory before its first wildcard. Manifests above it are not read.
- The manifests of subdirectories are checked unless the input directory has a `_MANIFEST`. They are no evidence, because a lost machine may have had another subdirectory.

`--file-count` overrides the files that manifests, names or a list of parts miss, and fails at the next loss. A file that contradicts a manifest, or a truncated part, is still an error.

A name with wildcards that exists on any machine, such as `run[1]`, is taken literally. `**` is an error, and so is a matching name that cannot be examined, such as a dangling link.
A file or link that another symbolic link of the input leads to is read once. Of two links to one non-empty file elsewhere, only the one with that file's name is read. If both or neither have it, they are an error, unless a [manifest](../docs/operations.md#input-manifest) lists both as equal shards. Files are read in the order of their paths as text. Leave them unchanged until the job is accepted.

### Unfinished directories and tables

| Refused | Examples | Allowed by a `_MANIFEST` |
|---|---|---|
| Data in a staging directory | `_temporary`, `.hive-staging*`, `.spark-staging*`, `__magic*` | No |
| A partial copy or a backup | `._COPYING_`, `.partial`, `.tmp`, `.bak` | No |
| Names that differ only in a compression suffix | `b.csv.gz` beside `b.csv` or `b.csv.bz2`, on any machine | No |
| A file that a Databricks commit removed | | No |
| Data under another skipped name, or a checksum without its file | `.part-3.csv.Xk3f9Q`, `.part-3.csv.crc` | Yes |
| An open Databricks transaction | `_started_7` without `_committed_7` | Yes |
| Fewer files than the names state | `part-00003-of-00800`; a gap in BigQuery's numbers | Yes |

For a glob, only staging directories, Databricks' markers and the temporary names of matching files count.

A table is recognized by a log in any parent directory, and Iceberg and Hudi files also by their footers. So a partition such as `edges/day=3` is refused
if S3 denies listing `edges/`, and its file names end in `.parquet` or contain a UUID.
Delta Lake's random prefixes have no `=`. So if only the parent of a directory is denied, Parquet names with a UUID need `_SUCCESS` in that directory, or evidence of completeness.
