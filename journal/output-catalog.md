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
