# A worker deletes only what an export wrote

**Problem.** An independent tester (model) lost files in three ways, and a second one found the first of them too:

| Trigger | Cause |
|---|---|
| `output delete` on a machine with an older generation, or of a record that was reported after a restore | The record lacked that generation's result names, so the directory's own entries stood in for them. Every `.npy` file and every `part-*` passed as a result. |
| A file was written into a table's directory after a missed `--overwrite` | Only the top directory's change time was read. |
| An output was moved away, deleted, and moved back, and a worker was added | A deletion had no time and no list of the hosts that missed it. |

**Invariant.** A background deletion removes a directory only if every file is one that its own export wrote, by its `_GENERATION_PARTS`. No option lifts that.
A worker that learns of the command late also needs to have missed it, and the latest change time in the directory's tree must precede it.

A deletion is stored as one more replaced generation, with the time of its log entry, so one loop handles overwrites and deletions. That replaced the result names of the record, and two of three deletion paths.

| Option | Result, by reading |
|---|---|
| Let a missed `--overwrite` delete added files that precede it | Rejected. On a machine whose clock is behind, a later file looks earlier. |
| Delete the export's files and leave the added ones | Rejected. It is not atomic, and the remainder has no `job.json`, so no later `--overwrite` could replace it. |
| Compare the times for every deletion | Rejected. A machine whose clock is ahead would keep an output that is deleted soon after its export. A worker that was up at the command compares no time. |
| Ignore entries that were only added or removed, by comparing the change and modification times | Rejected. A temporary file would hide an earlier rename. |

Moving an added file away changes the directory. A running worker therefore remembers that it kept a deleted output only for that file.

**Trap.** The simulator's clock starts on 2027-01-15, and the files' times are real. A scenario in which a returning worker applies a deletion must set the coordinators' clocks, or it fails from that date on.

## Costs and limits

- A stale directory with an added file stays after a missed `--overwrite`, until the next one. Readers skip it.
- Outputs of 83cadd4 have no list of parts. Any part of a built-in algorithm's table counts as theirs, and a custom job's output stays.
- A returning worker still deletes an unedited generation that an `--overwrite` has found and replaced on another machine, even if this machine's copy was below a moved parent at that time.

## A deletion is a request, and not a record

The rules above still lost an output whose parent was moved away and back around `output delete`, since renaming a parent sets no time in the output. The simulator showed that the loss was wider:
a worker that was up or paused applied the record at its next directive, after the command had returned, and a host whose clock was behind missed a move of the output itself.

**Invariant.** `output delete` removes only a directory that was at the path while the command ran. The leader asks each worker whether it has the generation, and confirms only while the client waits, for at most 3 s. It uses no clock of a worker and no stored state.
The reply names the hosts that may keep a directory, and a repeat removes those.

| Option | Result, by reading |
|---|---|
| Compare the change times of the ancestors too | Rejected. Each new night changes the parent, and a mount or a link changes nothing. |
| Correct the times by the measured clock offset | Rejected. The offset at the command is unknown once the machine has restarted. |
| A late worker renames the directory aside | Rejected. The restored output would vanish from its path, and nothing could ever free the space. |

The cost: a machine that was down keeps its directory until a repeat. Jobs refuse that directory.
A missed `--overwrite` now also keeps a directory with a file that is newer than its `job.json`, which compares two times of one clock.

**Tests.** `OutputDeletionScenarioTest`, `StaleOutputsTest`, and `RestoredCatalogScenarioTest.aRunningWorkerAppliesADeletionAlthoughTheLeadersClockIsBehind`.
