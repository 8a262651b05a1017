# An export on the workers records its generation before any machine renames

- **Problem:** machines renamed first, and a later commit confirmed it. Each failure between the two needed a revert on every machine, including one that had crashed or could not write.
  Reverts in turn needed a file for each unpublished attempt in the data directory, and a leader that guessed which hosts could still revert. Three known issues came from that.
- **Invariant:** no directory changes before the record, and after it directories change only towards the record.
- **Protocol:** a checkpoint registers the attempt; every machine completes, syncs and checks its staging directory; a second checkpoint is the record; the machines rename; the final commit ends the stage.
  That is as many commits and tree rounds as before.

| Failure | Outcome |
|---|---|
| Before the record | The export fails, and no output has changed. |
| After it, on one machine | A new attempt records a higher generation without that machine. |
| A failure on every machine, or the deadline, after it | The export waits, and retries every 10 s. |
| The export is cancelled after it, while it waits | Each worker renames its prepared directory once it runs and can write. |
| A restore loses the record, and one machine has renamed | That machine reports the generation, and the others rename too. |

## Corrections to the first design

- It had one checkpoint. A worker cannot know whether the record has committed, so it must keep a prepared directory. Without the registration, nothing would delete that directory after a failure, for 12 hours.
- It had no step for an export that ends between the record and the renames. Without reverts, that would have left neither output whole. The file `prepared` in the staging directory lets any worker finish,
  and distinguishes it from the directory of an earlier release, which holds the replaced output and must still be reverted.
- Adding the previous record's generation to the replaced ones in every case would let a returning machine delete its part of an archive that a user had moved away. Only a deleted or unfinished generation is added.
- The files for unpublished attempts also revealed a lost history. Without them, two restore tests failed: an export takes less than a heartbeat interval, so no worker had stored a later position.
  A worker now stores the position of each such attempt when it gets the assignment. If the backup has that attempt too, only a declared restore makes the workers report.

## A recorded export never fails

At first a deadline, or a failure on every machine, ended a recorded export as `FAILED`, and the workers then renamed. That broke the promise that a failed export creates no output.
`JobAborter` now turns each such failure into a wait. A failure can also be proposed just before the record commits, so entries of metadata version 1 ignore it.
An export whose blocks are lost [renames what it has prepared](bugs/recorded-export-without-result.md). If a prepared part is lost too, it [reverts](bugs/failed-export-changes-output.md), which is the one exception to the invariant. It also [survives a restore](bugs/restore-fails-recorded-export.md).

## Deletion

`output delete` removes the exact generations that the record names. Removing every lower one would also delete an archive that a user has moved to the path while the worker was down.
A directory with [added files](background-deletion.md) stays until they are moved. No directory is deleted while an export of its path is between its record and its end.

## No whole output while all workers are down

That has no fix while `OUTPUT/ranks` holds one generation. Take two machines that each have a part of the old and of the new output, and look at the first change of a path.
If that machine loses its old part, the old output is not whole, and the other machine does not show its new part yet. If it shows both, a reader of the directory gets rows twice.
Two disks share no atomic step, and the power can fail right then. The same holds for a machine that cannot write, if no other has its result.
Both outputs are whole on the disks at that moment, partly in the staging directories, and the first workers to return complete the new one. One directory for each generation would avoid it, and break every reader.

## A healed link

The leader avoided a broken link for 10 minutes, and so left a healthy host out of an export. That host already counted as absent, but an output without a generation that only it had
survived `--overwrite`. An export on the workers now avoids only a link that has blocked that export.

- **Cost:** while a link is still broken, each such export first waits for it, until the leader has confirmed it (not measured).
- **Remains:** the renames of several machines are not atomic. While workers are down between the record and their rename, the recorded generation is incomplete, and jobs refuse it.
- **Tests:** `OverlappingExportScenarioTest`, `PublicationFaultScenarioTest`, `RetainedOutputsTest`, `StaleOutputsTest`.
