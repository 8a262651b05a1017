# The log names each output on the workers

**Problem.** An output on the workers is one directory on each machine. To find its current generation, a client ran a lookup job that searched the disks of the machines that were up.
A machine that is down hides what it has, so each fix told the lookup more about absent machines: missed publications, the machines' join versions, reported downloads, reported outputs after a restore.
At 9d369297, ten known issues and seven leads were cases of this one search, and the worst started k-means from an older night with exit code 0.

Five of those leads were from reading only. Each gave the predicted wrong answer in the simulator at 9d369297:

| Fault | The search | Test of the catalog |
|---|---|---|
| Machines join, an overwrite is cancelled, and the output's machines stop | Found no output | `AbsentOutputScenarioTest` |
| Machines are replaced by ones with fewer workers, and the others stop | Found no output | `AbsentOutputScenarioTest` |
| A machine with a later download is silent for 2 s | Found the replaced generation | `OutputCatalogScenarioTest.aLookupIsIndependentOfSilentWorkers` |
| A machine has another name than in its download's report, and stops | Found the replaced generation | `CatalogUpgradeTest` |
| Restored metadata knows an output only from reports | Gave a download no generation to report | `OutputCatalogScenarioTest.aRestoredRecordIsRefusedUntilTheHostsOfALaterExportHaveReportedIt` |

**Invariant.** One Raft record decides a path's generation. Directories are copies of it.

## Options

| Option | Result |
|---|---|
| Keep the search, and never evict a record | Tried in [evicted-output-record](bugs/evicted-output-record.md): with a machine down, each assignment had 10 MB at 100,000 paths, and took 1.4 s to build. |
| One directory for each generation | Not built. It would make the switch atomic, but breaks every reader of `OUTPUT/ranks`. |
| A catalog that clients read, and against which the leader checks each listing | Chosen. The listing sends the few outputs that it found, so nothing that goes to a worker grows with the catalog. |

A record pins the first block of a k-means result, which has the final and the initial centroids. A warm start then needs any holder of one repaired block, instead of a machine of the export.
The cost is disk space: up to 128 MiB in each of two or three copies for the largest model, until the output is replaced or deleted.

Single runs with a synthetic state, and the 1.4 kB status of a real job in each record, on four shared cores:

| Records | Snapshot | Encoding it | One lookup | Records in a directive |
|---|---|---|---|---|
| 1,000 | 1.5 MB | 28 ms | 23 µs | 10 kB |
| 10,000 | 15 MB | 64 ms | 10 µs | 10 kB |
| 100,000 | 153 MB | 280 to 447 ms | 6 µs | 10 kB |

The coordinator's event loop encodes a snapshot every 512 entries, which is the reason for the limit of 100,000. No cluster of real processes has run at that size.

## Where the plan was wrong

- **A path is not one string.** Machines resolve links differently, and stored records have only the hash of the root worker's real path. A record is therefore found by its export's location and by its real path, and the highest generation among a caller's names counts.
  Remembering every earlier location was rejected: a link such as `latest` would then keep naming its old target.
- **A few identity fields do not suffice.** Python returns the job's whole status with an output. The record has the coordinator's own status of the job, without its four unbounded fields above 8 KiB.
- **A deleted record must stay**, or a returning machine's directory would be read as plain files. If such records counted forever, a full catalog could never take a new path. So at the limit a new path takes the oldest deleted record's place, if no machine is absent.
- **An upgrade entry is not enough.** A lookup can precede every entry of the new release, and would see no pins. The first entry of metadata version 1 upgrades the state, whatever its command, and a lookup proposes one if there is none yet.
- **The table of downloads cannot go.** One coordinator may replay a download while another has it in a snapshot. Marking the record at once in the first case, and from the list in the second, could pin different blocks on them. Both keep the list until the upgrade.
- **The records of 83cadd4 get no centroids**, even if their jobs are stored. Its snapshots lack the exported job, so a pin from replayed entries alone would differ between coordinators.
- **The directories cannot decide alone whether an export needs `--overwrite`.** With their machines down, another job replaced the record without it. The leader now applies the export's policy to the record's job, unless a member has found that generation (`RecordReplacementTest`).
- **The refusal after a restore is the server's**, so that no client can forget it. It is `REFUSED`, since clients retry `UNAVAILABLE` as a missing leader.

## What failed

Adding the previous record's generation to the replaced ones at every export made a returning machine delete its part of an archive that a user had moved away and back
(`aReturningWorkerKeepsAnOutputWhoseParentWasMovedAwayDuringAnOverwrite`). It is added only after a deletion, or an export that did not finish.

## Limits

- A restore loses a later `output delete` if no worker that [applied it](declared-restore.md) still has its data directory. The record returns, and its centroids are either still stored or `DATA_LOST`.
- A client that names an output only by a link that no export has used, and that its own machine lacks, finds no record.
- The records of outputs that were removed with `rm` before the upgrade are current until they are deleted.

## The rules in full

One record decides the generation at each path of an [output on the workers](../docs/formats.md#output-on-the-workers). It pins the result block with the centroids, which is repaired like any other, until the output is replaced or deleted.
Clients [read the records](../docs/http-api.md#outputs-on-the-workers). Directives carry the changed ones to the workers, in pages of 100, and assignments carry none.

A listing commits the generation of each output that it has found. If that is below the record's, or is deleted, the leader does not commit it:

| Condition | The job |
|---|---|
| The record's export is publishing | Waits for that export |
| The record has changed since the attempt started | Lists its input again |
| A host is absent, and may have the record's generation | Waits for it, and then fails |
| Otherwise | Fails with `INVALID_INPUT` |

A deleted record stays, for the hosts that are down. At 100,000 records, which make a snapshot of about 150 MB, a new path replaces the oldest deleted record if no host is absent, and is otherwise refused.
A higher generation that a worker reports after a restore becomes a record without centroids. A worker also reports the last record that it applied to each path, which may be a deletion.

An export commits four times: it registers its attempt, records its generation once every staging directory has the file `prepared`, notes that all have renamed, and ends after the [replaced directories are deleted](bugs/failed-export-changes-output.md).
After the record, the leader turns every failure into a wait and a retry, and the state machine ignores a failure that was in flight. If it is cancelled, or a restore loses the record, each worker renames its prepared directory itself. Workers delete no generation between a record and the end of its export.
A staging directory of an earlier release holds the replaced output, and is moved back unless its attempt was confirmed.

| The export | Effect |
|---|---|
| Fails or is cancelled before the record | No output changes. |
| Fails on a machine after the record | It completes without that machine, as if it were down. |
| Cannot complete after the record | It waits with a `waitReason` and retries every 10 s, also past its deadline. |
| Is cancelled after the record | The new generation stays. It is incomplete, and jobs refuse it, until each machine runs a worker and can rename. |

Once all parts are written, an export can be cancelled only while it has a `waitReason`.

A machine that is down during an `--overwrite` keeps its older output until its worker returns. So **read only the machines whose `_GENERATION` file has
the highest number**; together they have every part. Replacing an output without that file needs every machine. If one is gone, export to a new path.
A returning worker, even one with an empty data directory, deletes only a generation that the newer export found and replaced on another machine.
It keeps a directory with a file that the directory's own export did not write, one with an edited file, one in which anything was moved since then, and a copy, which it recognizes by the file `_INODE`.
If the newer export had no `--overwrite`, the worker also keeps another job's output.
`stagger output delete` removes only the directories that running workers find at the path before it returns. It names the hosts that may keep theirs: those that are down, and those with added files. Jobs refuse such a directory, and a repeat of the command removes it.

A job skips the machines with a lower `_GENERATION`, and those that missed the export, for each such output that its input reaches: by a path, a link, a parent directory or a glob such as `runs/*/ranks`.
It fails if a part that the input selects is missing or truncated. A path inside one output then needs no other [evidence](../docs/operations.md#input-on-the-machines-own-disks), unless it has added files. A path or glob above an output does. With `--file-count any`, the job also fails if a machine named in `_GENERATION_HOSTS` lacks that generation or the table, or if a machine has other files at the path without a `_GENERATION`. A PageRank warm start to a tolerance goes on without those parts, and reads only the latest of several machines' downloads.
Every machine's `_GENERATION_PARTS` lists all parts, each with the machine that wrote it and its size in bytes, separated by tabs. Parts may be compressed; each listing then decompresses them to check their sizes, except for single-member gzip files. In an output without that file, the job counts the rows first, and needs as many as `job.json` states.
For parts that you have renamed, shortened, deleted or restored without their `_GENERATION`, add a [`_MANIFEST`](../docs/operations.md#input-manifest). Except for shortened ones, `--file-count` works too. A copy of the output directory may be on any machines.
The client uploads a table that an export has spread over several machines only with `--upload always`, or from a copy that has every part.

| Use of a recorded path | Effect |
|---|---|
| `--init`, or a k-means `--warm-start` | Takes the recorded centroids, so the client needs no copy. Another file of the output needs a current copy on the client. |
| `{previous-date}` | Counts it as a result. A PageRank to a tolerance skips it if no machine that is up has it. Every job skips an earlier release's output that no machine has. |
| An input, or a warm start with `--rounds` | Reads only the recorded generation. It waits for machines that are down, and then fails. |
| A PageRank warm start to a tolerance | Reads the highest generation that is there. It starts cold if there is none while a machine is down. |
| `--output-on-workers` from another job | Needs `--overwrite`, even if no directory is left. |
| `--output` without `--output-on-workers` | Refused, as is any directory with a `_GENERATION`. |

Withdraw an output with `stagger output delete PATH`: removing its directories leaves the record. To read a replaced generation, move it to another path.

- If the client's own directory at the path has another job or other files, and no lower `_GENERATION`, a k-means warm start or an upload fails and names both.
- A record has no centroids if it follows the backup of restored metadata, or if an earlier release wrote it and its job's result was gone at the upgrade. The client then needs that generation's centroids in its own directory.
- If a link now leads the client to another recorded output than the one that was last exported through it, a warm start that affects the result, an upload and `output delete` fail. Use the real path.
- An output without a record, such as a renamed one, is plain files, also at the path of a deleted one. So is every output for `--local` and `verify`, which read only their own machine, and every input with `--upload always`.
