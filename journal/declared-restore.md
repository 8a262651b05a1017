# A restore is declared

**Problem.** A restore was `cp -a`, so the coordinators learned of it only from a worker that had seen the lost history. Five known issues came from the time before that, or from
rules that guessed when the wait could end: a 2-minute timer for machines that the backup lacked, a count of deleted copies that took a result as released, and a rule that one unreported host could hide no output.
Two of the five were wrong answers: a resumed export got the highest `_GENERATION`, and a lookup took a replaced output.

**Invariant.** Restored metadata proves no absence until every known machine has reported or is removed.

## Design

`stagger coordinator restore` syncs a marker before the backup's log appears. A leader that knows a marker serves nobody until one entry has committed. That entry fails the unaccepted jobs
and the unfinished exports, and marks every worker down and unreported. A worker that reveals an undeclared restore causes the same entry.

| Question | Chosen | Rejected, by reading |
|---|---|---|
| When does a follower's marker end? | Each marker has a random id, and the entry records the ids. | Only the leader deletes its marker: the next leader would fail jobs days later. Any later entry ends it: a leader without a marker would hide the restore. |
| A coordinator that was not restored wins | Statuses carry the ids, and a marked member votes only for a candidate that knows them. | Ignoring the markers: the winner can be newer than the backup and still lack entries. |
| Workers that kept running | They are marked down and register again. | A confirmation by heartbeat was a second path, and carried no outputs. |
| A worker that reveals a recorded restore | No entry if its scope is below the last entry's. | One entry for each term would fail new jobs whenever a late machine starts. |
| Who reports | The leader asks in its directive. | The worker's own flag was lost if it restarted before its registration. |
| Machines that the backup lacks | Awaited by disk id, and removed by host name. Replaced disks are remembered, so they are not awaited. | The timer gave a false `DATA_LOST`. |
| The scan of a host's outputs | No timeout, and repeated after a read error. | After 10 s a partial list passed as complete. My first version still skipped an unreadable output, and a test then showed the lookup take the replaced one. |
| An export on the workers before every host has reported | It waits, and is then refused with their names. | Running it keeps exports available with a dead machine, and was the first choice. In the simulator it replaced an output that the backup lacked without `--overwrite`, and took a lower `_GENERATION` than a lost history with a faster clock. No generation can exceed an unknown one. |
| Retained blocks | A drain is refused, and the worker never becomes `DRAINED`. | The refusal alone misses a worker that was drained while down, or in the backup. |
| What a worker reports | Its host's directories, including copies, and the last record that it applied to each path. | Only original directories: an independent tester (model) got replaced centroids after `cp -a` to a new disk, and deleted ones after `output delete`. Withdrawing each record that no host confirms would lose the centroids of an output whose machines are gone. |
| A reported deletion | It marks the record, and no worker deletes a directory for it. | Its time is lost, so a worker cannot tell whether the directory was [moved back](background-deletion.md) since. |
| Another coordinator's backup | Refused on a machine that runs a different coordinator. | It was restored into a directory that no process used, with success, and the newer metadata won. |

## Costs

- A real loss is reported, and an older output can be read, only after an operator has removed each dead worker. Before, one unreported host refused nothing.
- Results that expired after the backup count as unavailable until their jobs are deleted.
- An unfinished export without `overwrite` now fails too.
- A disk that was replaced before this release, or that came and went in the lost history, is awaited until `cluster remove HOST`.

## What remains

**An undeclared restore that no running node has witnessed has no fix.** Take two runs. In one, the cluster stops at the backup. In the other it continues on other workers, stops, and gets the backup's disks.
In both, those other workers stay down. Each running node has the same disk and receives the same messages, so it acts alike, and the first run must succeed.
The reserved generations of [restored-export-generation](bugs/restored-export-generation.md) stay, since they limit the damage in that case.

**A deletion that no surviving disk has seen has no fix either.** If every worker that applied it has lost its data directory, all remaining disks equal those of a run without the command, in which the record must stay.

A machine that no reporting worker has seen is not awaited. A worker remembers only the last 1,000 output paths, and none with a new data directory.

This replaces the rules in [restore-after-deletion-fails-job](restore-after-deletion-fails-job.md), [moved-result-counts-as-released](bugs/moved-result-counts-as-released.md) and [restore-hides-night](bugs/restore-hides-night.md).
