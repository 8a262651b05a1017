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

A machine that no reporting worker has seen is not awaited. A worker remembers [the paths of a full catalog](bugs/restore-forgets-early-outputs.md), and none with a new data directory.

This replaces the rules in [restore-after-deletion-fails-job](restore-after-deletion-fails-job.md), [moved-result-counts-as-released](bugs/moved-result-counts-as-released.md) and [restore-hides-night](bugs/restore-hides-night.md).

## The rules in full

Job ids, attempt ids, lease ids, output generations and the scopes of blocks come from one counter. Each term raises it to at least the wall time in microseconds, and adds
an arbitrary offset below 1,000,000. If a worker reports a higher counter from a lost history, the leader continues above that. Two histories that continue one backup therefore use different ids.

An export on the workers reserves 100,000 ids at its submission, as the generations of its attempts. If it resumes from old disks, it therefore stays below the later exports of the lost history.
If the metadata or a participating machine has an equal or higher generation at its path, the attempt restarts before it publishes, and the export skips its range up to that generation.
An export of an earlier release gets the ids that follow the last one of that release. An export uses its attempt ids once it has exhausted its range.

The counter and the number of applied entries identify a prefix of the log. A worker stores the newest such position as the name of the empty file
`blocks/history-SCOPE-VERSION`, and sends it with each heartbeat. A leader whose log lacks that position neither registers the worker nor collects its blocks. It has a majority confirm
its leadership, commits a restore entry unless the last one has a higher counter, and reports a rollback. The worker then creates `blocks/retained-before-SCOPE`, and deletes no block of a lower scope while
[that file exists](../docs/coordinators.md#restore-the-metadata).

`stagger coordinator restore` syncs the marker `restored-ID` before the backup's log appears. Peers learn the id from each other's statuses, and a marked coordinator votes only for one that knows it.
A leader serves nobody until a restore entry has every id that it knows, and each coordinator deletes its marker once it has applied that entry.

The entry fails the [unfinished work](../docs/coordinators.md#after-a-restore), and marks every worker down and unreported. Each then registers with its blocks, the generations at the locations in `blocks/output-locations-*`,
and the disks that it has seen on its own host and the next eight. A disk that the metadata has never had counts as unreported too.

| In the backup | After the restore |
|---|---|
| An accepted job | It resumes. If the blocks that the backup names were freed since, as when the job has finished, it fails with `DATA_LOST`; submit it again under a new key. |
| A job or import that is not yet accepted | It fails, because its input may have changed since it ran. Submit it again. |
| An unfinished export | Unless it is [recorded](bugs/restore-fails-recorded-export.md), it fails, because its location may hold a later output. Check that location, and export again if you need to. |
| A result that has since expired or been deleted | It gives `DATA_LOST`, and its blocks count as unavailable until you delete its job. A repeated command runs the job again. |
| Nothing: a later job or dataset | It is gone, and its id is never used again. |
| Nothing: a later [output on the workers](../docs/formats.md#output-on-the-workers) | The workers report it. Each remembers the paths in its data directory. The record has no centroids, so k-means can start only from a copy on the client's machine. |
| An output that was later deleted with `output delete` | It stays deleted if a reporting worker has applied that command. Otherwise the record returns. Repeat the command in both cases. |

Blocks may have moved since the backup, and outputs may have been replaced. So the metadata proves no absence until each worker of the backup, and each that those have seen join since, has reported or is removed. Until then:

- A block without a known copy gives `UNAVAILABLE`, and a job waits for it. Both name the workers. A machine that the backup lacks appears under its host name.
- A lookup of an output on the workers, a job that reads one, and an export on the workers are refused with those names. The jobs first wait up to 2 minutes. PageRank to a tolerance goes on.

A worker joins once it has read its host's outputs. A read error or an unresponsive mount keeps it out, and its log names the cause.
A machine that was removed, or that no reporting worker has seen, may have a higher `_GENERATION` than an export from after the restore. If it joins, readers fail until you export there again.

A worker that has seen newer metadata than the leader has keeps every block that it held at that moment until step 5, even of jobs and datasets that you delete, and cannot be drained.
If it was running during the restore, it first exits, and `cluster start` starts it again. Blocks of later jobs are freed as usual.
