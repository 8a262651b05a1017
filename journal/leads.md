# Leads from testers and the design review

Independent testers and a reviewer (models) left these suspicions, most about 83cadd4, without a reproduction. Each line has its state.
"Fixed" names the entry with the test. "Present" was reproduced on real processes, unless it says "by reading".

## Clients and commands

| Lead | State |
|---|---|
| A keyed `dataset import` after `dataset delete` creates nothing, and a keyed job on a replaced dataset returns the old result | Fixed for the import, `run` and Python: [key-outlives-dataset](bugs/key-outlives-dataset.md), [run-job-changed-input](bugs/run-job-changed-input.md). A plain `--idempotency-key` names its job, whatever the input has become. |
| Python's warm start from a TSV output misreads the first id | Refuted by a run with the id `null`, and one with ids like column names: workers recognize a result table. |
| A TSV output with a line break, NUL or U+FEFF in an id cannot be read back | Fixed, but for one known issue: [warm-start-own-output](bugs/warm-start-own-output.md) |
| Python strips the final `/` that selects an S3 prefix | Fixed: [python-s3-final-slash](bugs/python-s3-final-slash.md) |
| `read_table` raises `ArrowInvalid` for TSV ids that are not UTF-8 | Fixed: [read-table-invalid-utf8](bugs/read-table-invalid-utf8.md) |
| `find_latest_output` misses the latest output on the workers | Fixed: [latest-output-from-client-disk](bugs/latest-output-from-client-disk.md) |
| An export to a new directory such as `ranks[1]` fails | No longer reproduces, from Python and on the workers. |
| A run file's `json` key and dotted option names are lost | Fixed: [run-date-option](bugs/run-date-option.md) |
| A run file refuses `columns = ["src", "dst"]` | Fixed: [run-file-column-array](bugs/run-file-column-array.md) |
| A staged export on the workers publishes a `job.json` without a job | Fixed: `JobSpecs` refuses the combination. |
| A wrong `kind`, or vertex values for points, gives an internal error; an import ignores `parameters` and `vertexValues` | Fixed: [submission-fields-unchecked](bugs/submission-fields-unchecked.md) |
| A paused command, or its delayed `DELETE`, deletes the S3 output of its retry | Fixed: [s3-publication](s3-publication.md) |
| A killed client's export on the workers overlaps its retry | Fixed: [overlapping-exports-on-workers](bugs/overlapping-exports-on-workers.md) |
| `read_table` returns one machine's rows | Fixed: [read-table-one-machine](bugs/read-table-one-machine.md) |
| Python lets a resumed former leader forward an old request | Fixed: [python-request-forwarded-late](bugs/python-request-forwarded-late.md) |
| A retry that must upload gets exit code 3, although its key has an accepted job | Fixed, but for Python's `submit_job`: [refused-upload-hides-job](bugs/refused-upload-hides-job.md) |
| `run --deadline` bounds neither a listing nor a job to which it attaches | Fixed for the job; a listing has its own limit of 5 minutes: [run-attach-ignores-deadline](bugs/run-attach-ignores-deadline.md) |
| Exports and listings evict the records and keys of jobs | Fixed: [hidden-jobs-evicted-records](bugs/hidden-jobs-evicted-records.md) |
| An upload of an empty directory computes on the workers' files | Fixed: [empty-upload](bugs/empty-upload.md) |
| `verify kmeans` checks neither cluster sizes nor inertia | Fixed: [verify-kmeans-omissions](bugs/verify-kmeans-omissions.md) |
| `verify kmeans` does not check the order of the seeds | True, and not claimed: it checks that each seed is an input point. `KMeansTest` covers seeding. |
| A repeated `run` rewrites an output on the workers, which changes the identity of a job that reads it | Fixed: [run-chained-output](bugs/run-chained-output.md) |
| `run` cannot attach after its accepted job's input is deleted | True, by reading, and documented: the files are part of the identity. The job continues, and `job result` exports it. |
| Deleting a failed attempt makes `run` start a second job | Fixed: [run-after-expiry](bugs/run-after-expiry.md) |
| k-means cannot warm-start from an output on the workers | Fixed: [warm-start-from-output-on-workers](bugs/warm-start-from-output-on-workers.md) |
| A custom job's metric replaces a field of `job.json` | Fixed: [metric-replaces-job-field](bugs/metric-replaces-job-field.md) |
| A reused Java `JobRequest` reuses its default key | Fixed: [reused-request-returns-old-job](bugs/reused-request-returns-old-job.md) |
| A repeated `run_job` ignores another `output_format` | Fixed: [run-job-ignores-format](bugs/run-job-ignores-format.md) |
| `--overwrite` deletes an `--init` file in the output | Fixed: [later-export-deletes-attachment](bugs/later-export-deletes-attachment.md) |
| An S3 side input is not protected from `--overwrite` | Fixed: [overwrite-deleted-input](bugs/overwrite-deleted-input.md) |
| A warm start from an empty directory fails over HTTP and in Python | True, and promised only of the command line. The job fails before acceptance, and names the directory. |
| A dataset or algorithm name has no length limit | Fixed: [submission-fields-unchecked](bugs/submission-fields-unchecked.md) |
| A keyed HTTP export gets `CONFLICT` when it is repeated after its result has expired (two testers) | Fixed: [export-key-after-expiry](bugs/export-key-after-expiry.md) |
| More than 20 concurrent output lookups expire a lookup's centroids before its client opens the lease | Fixed: [lookup-expired-before-download](bugs/lookup-expired-before-download.md) |
| Python fingerprints the input at submission, so files that land while the job is queued give its retry `CONFLICT` | Fixed: [python-repeat-conflicts-while-queued](bugs/python-repeat-conflicts-while-queued.md) |
| After `job delete` of a failed `KEY`, Python's `_find_attempt` submits `KEY` beside a running `KEY/2` | Fixed: [python-deleted-key-hides-attempt](bugs/python-deleted-key-hides-attempt.md) |
| `job result --round latest` of a cancelled job says "has no committed round", and the manual does not say there that a job's end deletes it | Untried since it was seen once |
| Python found no leader for 8 s after a leader's kill, with Airflow, SeaweedFS and seven nodes on three cores | Untried since it was seen once. The tester suspects CPU starvation. |
| A custom job whose intermediate models have no result parts gives a `--round latest` output with only `job.json` | Fixed: [catalog-readers](catalog-readers.md) |
| A repeated `run_job` raises `CONFLICT` while its job is still queued, if a file landed after the submission; a later repeat succeeds. | Fixed: [python-repeat-conflicts-while-queued](bugs/python-repeat-conflicts-while-queued.md) |
| If the submission's listing failed with `INVALID_INPUT` or `DATA_LOST` but the job succeeded, a repeated `run_job` with a shard holder down raises a false `CONFLICT` | Fixed by reading, if each other host has a shard of its own: [python-late-input-misses-deleted-shard](bugs/python-late-input-misses-deleted-shard.md) |
| After an election with most of its hosts down and two failure domains up, an overdue job can end `COMPLETE`. Elections less than 2 minutes apart each restart its age. | Fixed: [replicated-timers](replicated-timers.md) |
| A repeated `run` with an unfinished job nests `retryLookupRequest` in `retryThroughRefusal`, so an outage during its listing is retried for 10 minutes instead of 5 | Untried |
| A metadata restore to a backup from during an uploaded job's import finds the uploads deleted once that import has committed (4a49ee9a) | No loss: [restore-during-upload-import](bugs/restore-during-upload-import.md) |
| The tester of the client fixes only read d3ab077e, e0f4493d and ceac0297, and ran nothing with skewed clocks or a table with quoted ids | Untried |

## Input

| Lead | State |
|---|---|
| A truncated second Matrix Market file, or a cut tuple, is accepted | Fixed: [truncated-text-accepted](bugs/truncated-text-accepted.md) |
| The row counts in the headers of word2vec, SNAP and KONECT are not checked | Fixed: [declared-counts-unchecked](bugs/declared-counts-unchecked.md) |
| `dstaddr,srcaddr` reverses edges, a pandas index changes the order, and escapes stay in tuples' ids | Fixed: [edges-misread](bugs/edges-misread.md) |
| `**` reads one depth | Fixed: [recursive-wildcard](bugs/recursive-wildcard.md) |
| A working directory `run[1]` selects its sibling | Fixed: [directory-named-like-a-glob](bugs/directory-named-like-a-glob.md) |
| `--id-column id` rejects a later `ID` | Fixed: [index-column-selected-by-position](bugs/index-column-selected-by-position.md) |
| An empty unselected last column, or a Parquet shard of nulls, is refused | Fixed: [leading-bad-rows-define-the-layout](bugs/leading-bad-rows-define-the-layout.md) |
| Text that starts with `PAR1` or `BZh1` is refused | Fixed: [warm-start-own-output](bugs/warm-start-own-output.md) |
| `zstd --long=31` is refused | Fixed: [zstd-long-window](bugs/zstd-long-window.md) |
| Zero padding after gzip is refused | Deliberate, since zeroed later members have the same bytes: [zero-filled-text](bugs/zero-filled-text.md) |
| `--header true` drops the first edge if another comment follows `# src dst` | Fixed, but for unfamiliar names: [commented-header-above-other-comments](bugs/commented-header-above-other-comments.md) |
| `# of links,,`, a line `""` among four columns, and a shard with only `()` are dropped | Fixed, but for the first, a known issue: [short-empty-rows-dropped](bugs/short-empty-rows-dropped.md) |
| The preamble `% 200` above blank-delimited string edges is refused, as is a split matrix with ids above its order | Fixed: [preamble-with-a-count-refused](bugs/preamble-with-a-count-refused.md). The matrix is a known issue if only a later part has such ids: [truncated-matrix-beside-foreign-ids](bugs/truncated-matrix-beside-foreign-ids.md) |
| Polars' default quoting cannot read the id `a"b` in a TSV output | Fixed: [unquoted-quote-in-output](bugs/unquoted-quote-in-output.md) |
| A one-column CSV that quotes only an id with a comma needs `--quotes double` | Present. The error names the option. |
| An empty point file beside an `--init` with a header is reported as unreadable | Present. The job is refused either way. |
| `--local` warns that it cannot delete a worker's `blocks` after a refused input | Seen once, under load. The directory was gone later. |
| A failed `stat` under a glob is skipped | Fixed: [glob-failed-stat](bugs/glob-failed-stat.md) |
| A manifest below the root is ignored | Fixed: [nested-manifests](bugs/nested-manifests.md) |
| A linked directory is read twice | Fixed: [linked-directory-read-twice](bugs/linked-directory-read-twice.md) |
| Shard history depends on spelling, keeps 64 locations, and misses a partial loss or an emptied host | Fixed, but for known issues: [shard-history-spelling](bugs/shard-history-spelling.md), [emptied-host-with-new-shard](bugs/emptied-host-with-new-shard.md) |
| Malformed sparse vectors shift later rows | Fixed: [sparse-vector-checks](bugs/sparse-vector-checks.md) |
| Damage to Parquet page headers and footers goes unnoticed | Fixed: [parquet-page-header-damage](bugs/parquet-page-header-damage.md), [parquet-row-count-damage](bugs/parquet-row-count-damage.md) |
| Long string ids exhaust the memory of a graph import | True, and now a refusal: [long-ids-exhaust-import](bugs/long-ids-exhaust-import.md) |
| A clock step after a replacement gives `DATA_LOST` for complete newer shards | Fixed: [shards-need-evidence](shards-need-evidence.md) |
| A worker that is added after a backward step has no record of it, and may list for its host | Fixed: [shards-need-evidence](shards-need-evidence.md) |
| With `upload = "never"`, a client with another file at the input path may key a run by content that the job does not read | Fixed: [catalog-readers](catalog-readers.md) |
| A later shard that starts with 40 rows `()` and then has a tuple is refused as "header or data" | Fixed up to 128 KiB of such rows: [empty-tuples-fill-sample](bugs/empty-tuples-fill-sample.md) |

## Algorithms and runtimes

| Lead | State |
|---|---|
| A warm start that matches no vertex, or only ranks of 0, fails an accepted job | Fixed: [warm-start-fails-job](bugs/warm-start-fails-job.md) |
| Out-weights that sum to less than 1e-200 fail an accepted job | Fixed: [extreme-out-weights](bugs/extreme-out-weights.md) |
| A zero vector under `--metric cosine` is found after acceptance | Fixed for jobs that import: [zero-vector-after-acceptance](bugs/zero-vector-after-acceptance.md) |
| An uncertifiable tolerance is reported after acceptance | True, and documented: it fails the job. |
| A lost shard of a warm start fails the job with `DATA_LOST` | Fixed for a plain PageRank: [warm-start-fails-job](bugs/warm-start-fails-job.md) |
| float32 distances underflow in seeding beside one huge value, so a round accepts one seed | Fixed: [seeding-underflow](bugs/seeding-underflow.md) |
| `job.json` of `--round latest` lacks the vertex count | Fixed: [latest-round-lacks-counts](bugs/latest-round-lacks-counts.md) |
| PageRank at damping 0.99 with `group-rounds=64` stalls under faults | Not reproduced without faults, untried with them: [runtime-limits](runtime-limits.md) |
| Two reducers forward overlapping sums during a lasting cut | Not reproduced: [runtime-limits](runtime-limits.md) |
| Two bundles race in `Routes` | Fixed: [relay-routes-race](bugs/relay-routes-race.md) |
| Threads race in `Roles.listPartitions` | Refuted: only the event loop calls it; [runtime-limits](runtime-limits.md) |
| A takeover reads a released checkpoint | Fixed: [takeover-read-released-checkpoint](bugs/takeover-read-released-checkpoint.md) |
| Backups of a large k-means model exhaust a heap | Fixed: [table-for-each-backup](bugs/table-for-each-backup.md) |
| Outdated holders disable stealing for k-means | Fixed: [no-takeover-after-restart](bugs/no-takeover-after-restart.md) |
| Streamed, taken-over and decoded blocks, and jars, are read from unverified mappings | Fixed: [damaged-mapping-changes-result](bugs/damaged-mapping-changes-result.md) |
| A streamed partition whose local write failed is read into memory from a peer | Fixed: [full-disk-streamed-points](bugs/full-disk-streamed-points.md) |
| A substitute relay's hop fails, or a group without a usable worker falls back to the root | Untried |
| Thresholds at 32 and 256 workers, models near 2^24 values, and the out-degree limit | Untried |
| A personalized PageRank with a sparse warm start loses all rank when a worker dies in the first step | Fixed: [sparse-warm-start-loses-all-rank](bugs/sparse-warm-start-loses-all-rank.md) |
| A jar's classes load parent-first, so Stagger's Jackson or protobuf replaces its own | True by reading, as in both releases. The manual now says so. |
| A callback of `CompletableFuture.completeOnTimeout` in a jar's job finds none of the jar's services | Open: [timeout-callback-lacks-services](bugs/timeout-callback-lacks-services.md) |
| Hung input or output calls fill the pool that decodes assignments | Fixed once their job has ended: [blocked-file-calls-fill-pool](bugs/blocked-file-calls-fill-pool.md), [s3-attempt-timeout](bugs/s3-attempt-timeout.md) |

## Admission

| Lead | State |
|---|---|
| A large job starves behind later small ones | Fixed: [admission-import-deadlock](bugs/admission-import-deadlock.md) |
| A resumed job deadlocks with four running ones | Fixed: [suspended-job-deadlock](bugs/suspended-job-deadlock.md) |
| A job on a stored dataset has no disk check | Fixed: [no-disk-space-for-the-result](bugs/no-disk-space-for-the-result.md) |
| Added workers stay idle, a small one prolongs a suspension, and a nearly full heap stalls without an error | Fixed once workers are added: [new-workers-got-no-partitions](bugs/new-workers-got-no-partitions.md) |
| A submission whose key is owned skips the domain probe and the disk check, even if that job is deleted before the entry applies | Fixed: [repeated-key-skipped-probe](bugs/repeated-key-skipped-probe.md) |
| Jobs that are suspended for disk space or memory stay `RUNNING`, so more than 4 are listed as running | Reproduced in the simulator, and a known issue: [suspended-jobs-listed-as-running](bugs/suspended-jobs-listed-as-running.md) |

## Outputs

| Lead | State |
|---|---|
| A failed rollback, or a crash between two renames, deletes the earlier output | Fixed: [local-overwrite-between-renames](bugs/local-overwrite-between-renames.md) |
| An older export on the workers finishes last | Fixed: [overlapping-exports-on-workers](bugs/overlapping-exports-on-workers.md) |
| A restarted S3 export races with its earlier attempt | Fixed: [s3-export-complete-without-rows](bugs/s3-export-complete-without-rows.md) |
| A late S3 copy leaves a table marker or a stray array in a complete output | Fixed: [s3-complete-responses-and-fenced-writes](s3-complete-responses-and-fenced-writes.md) |
| Two S3 exports without `--overwrite` both succeed | Fixed: [s3-overlapping-exports](bugs/s3-overlapping-exports.md) |
| A restarted export replaces another job's output | Fixed: [resumed-export-replaced-another-job](bugs/resumed-export-replaced-another-job.md) |
| A cut response to a copy or a HEAD counts as an answer | Fixed: [s3-truncated-response](bugs/s3-truncated-response.md) |
| A repeated multipart completion fails on MinIO | Fixed: [s3-multipart-heap](bugs/s3-multipart-heap.md) |
| An S3 upload has no timeout | Fixed: [s3-attempt-timeout](bugs/s3-attempt-timeout.md) |
| `--init` with a glob reads a replaced generation while the current one is down | Fixed: [init-glob-reads-replaced](bugs/init-glob-reads-replaced.md) |
| A complete keyed k-means cannot be repeated while the current generation of its `--init` is down | Present, by reading: the centroids are part of the request that the key must match. `job result` exports the job. |
| A copy of a replaced table still waits for absent machines, and their removal gives `DATA_LOST` | Deliberate, by reading. Its list of parts cannot show that an absent machine has no newer copy or added file at that path, which the job would read. A `_MANIFEST` states that. |
| A wrong client clock misorders a `--local` output and an export on the workers at one path | Fixed if the local output replaces one of the export's directories. Otherwise only the clocks order them: [client-clock-orders-download](bugs/client-clock-orders-download.md) |
| A table that is moved and linked back, or deleted beside a stray part, has no check of its parts | Fixed, unless the stray file has a part's name and size: [linked-table-lacks-parts](bugs/linked-table-lacks-parts.md) |
| A warm start is refused if `ranks` links to a hidden name, or with `--rounds` if only some machines link it | Fixed: [linked-ranks-fail-warm-start](bugs/linked-ranks-fail-warm-start.md) |
| An unrelated large or compressed file with the stem of a missing part counts as that part | Fixed: [sibling-file-hides-missing-part](bugs/sibling-file-hides-missing-part.md) |
| `_GENERATION` decreases after a restore | Fixed: [ids-reused-after-rollback](bugs/ids-reused-after-rollback.md) |
| An upgrade from 83cadd4 during exports on the workers leaves `.stagger-staging-JOB-ATTEMPT-deleted`, which may stay or make its parent unusable as an input | Seen again after an upgrade during an export: [output-leads-without-a-bug](bugs/output-leads-without-a-bug.md) |
| An S3 output with a backslash in its name fails on SeaweedFS with "rejected every conditional write" | A fault of the server, which the error now names: [output-leads-without-a-bug](bugs/output-leads-without-a-bug.md) |
| With one failure domain, repeating a complete `run` on machine-local shards exits with 3, and one with `output-on-workers` was still waiting after 50 s | Present, and a known issue: [keyed-retry-waits-for-lookup](bugs/keyed-retry-waits-for-lookup.md) |
| `pagerank --rounds --warm-start OUTPUT` ignores `OUTPUT/ranks/_MANIFEST` for an absent machine or a missing table, while the error recommends a `_MANIFEST`. With a machine down, `--warm-start OUTPUT/ranks` runs at once | Fixed: [shards-need-evidence](shards-need-evidence.md) |
| `pagerank --rounds` from an output that a download has replaced on one machine fails with "give each shard its own file name", which does not name the cause | Untried since it was seen once |
| `--init 'OUTPUT/cent*.npy'` on a client without a copy says that the path does not exist | Fixed: [catalog-readers](catalog-readers.md) |
| `--local --overwrite`, a second download over the first, and a download on a machine that missed the export leave no record, so `--init` would read older centroids after that machine's crash | Fixed for downloads, and a known issue for `--local`: [second-download-unreported](second-download-unreported.md) |
| A download is recorded before it publishes, so a killed or failed one refuses k-means while a machine is down | The mechanism is deleted: [output-catalog](output-catalog.md) |
| A deleted night on shared storage is selected again, and refuses k-means, if every member joined later or missed it and one former member is down or drained | The mechanism is deleted: [output-catalog](output-catalog.md) |
| `recordJobEnd` raises `PublishedOutput.version` after a failed export. Machines that joined between the publication and that failure then count as participants | Fixed: [output-catalog](output-catalog.md) |
| `PublicationHosts` takes the minimum identity version of a host. A replacement machine with fewer workers keeps an old record, and counts as a participant | Fixed: [output-catalog](output-catalog.md) |
| Python raises `UNAVAILABLE` for an absent output whose record has no `job.json`: one from an earlier release, or above 8 KiB | Fixed: [python-output-catalog](python-output-catalog.md) |
| Output lookups with machines that are added, removed, renamed or replaced, and under upgrades, pauses, network cuts or load | Not run by the tester of lookups |
| A machine whose disk was read-only when an export completed without it keeps its stale output and hidden staging directories until the next export | Not reproduced: [output-leads-without-a-bug](bugs/output-leads-without-a-bug.md) |
| An export that completes without a failing machine can put the whole result on one machine, and the client gets no warning | True, and no loss by itself: [drain-ignores-output-parts](bugs/drain-ignores-output-parts.md) |
| `OutputParts.isTableRenamed` takes any empty directory for the renamed table if any host, not only this one, wrote no part | Fixed: [shards-need-evidence](shards-need-evidence.md) |
| Publication with metadata restores, a full disk, a shared file system, or Parquet and k-means outputs under faults, and `ExportTimes.orderAfterReplaced` | Not run by the tester of publication |
| An export fails just before a killed publisher is declared down, while another host is read-only. The dead machine alone has the highest generation, although two others could complete it: `hasUnconfirmedAttempt` ignores the running attempt. Seen in 1 of 21 rounds. | Fixed: [record-before-rename](record-before-rename.md) |
| `DownloadTable` ignores a download of the generation's own job unless an earlier one is recorded, so after its machine's crash `--init` may read an older, unrecorded download of another job | Fixed: [second-download-unreported](second-download-unreported.md) |
| `checkOrderIsCertain` is skipped with any `--columns`, also with names that two comments list in different orders, and the last one wins | Fixed: [unknown-label-reverses-edges](bugs/unknown-label-reverses-edges.md) |
| A revert that always fails repeats `revokeClaims` every 5 s, which undoes unfinished renames of sibling staging areas, perhaps of a running export or download | Fixed: [record-before-rename](record-before-rename.md) |
| A drained host counts as down. If it is not in the attempt's `absent_hosts`, an export may complete where it should fail. | It completes with a whole output: [export-fails-before-crash-is-detected](bugs/export-fails-before-crash-is-detected.md) |
| Not run on the latest output fixes: metadata restores, `job.json` as a result part, `--init` through links, ENOSPC, S3 | Untried |
| The tester's script for an export with a failing host exits with 0 if it misses its trigger | Untried |

## Storage and coordinators

| Lead | State |
|---|---|
| `--force-vote` reuses block ids | Fixed: [ids-reused-after-rollback](bugs/ids-reused-after-rollback.md) |
| Downloads and repair match a copy by its id alone | Fixed: [copies-matched-by-id-alone](bugs/copies-matched-by-id-alone.md) |
| A missing block directory is noticed at the scrub rate | Fixed: [dead-disk-counts-as-replica](bugs/dead-disk-counts-as-replica.md), [unreadable-block-directory](bugs/unreadable-block-directory.md) |
| Surplus replicas are never deleted | Fixed: [surplus-copies-fill-disks](bugs/surplus-copies-fill-disks.md), [admission-counts-surplus-copies](bugs/admission-counts-surplus-copies.md) |
| After a restore, leases and dataset submissions may also take an empty list of holders as final | Fixed, but for one known issue: [restore-after-deletion-fails-job](restore-after-deletion-fails-job.md) |
| Names are resolved synchronously, so slow DNS may block an event loop | Refuted by reading: `SessionFactory` resolves each name on a virtual thread. No slow DNS server was run. |
| After a forward clock step, restored histories may share id ranges, which would hide a rollback | Fixed: [ids-reused-after-rollback](bugs/ids-reused-after-rollback.md) |
| Failed snapshots on a coordinator's full disk log a stack trace about every 100 ms | Fixed: [failed-snapshot-retried-for-ever](bugs/failed-snapshot-retried-for-ever.md) |
| A full disk counts as a damaged log | Fixed: [full-disk-counted-as-damaged-log](bugs/full-disk-counted-as-damaged-log.md) |
| A torn append keeps one or two coordinators from starting | Fixed: [torn-log-append](bugs/torn-log-append.md). No real power loss was run. |
| A zeroed segment header or an empty directory passes as a shorter log, and blocks are deleted | Fixed: [damaged-log-passed-as-shorter](bugs/damaged-log-passed-as-shorter.md), [rolled-back-metadata-deleted-blocks](bugs/rolled-back-metadata-deleted-blocks.md) |
| Running workers ignore restored coordinators | Fixed: [workers-ignored-restored-coordinators](bugs/workers-ignored-restored-coordinators.md) |
| A peer's uncommitted entries keep the other two from voting after a full restart | Outside the promises: [coordinator-fault-limits](coordinator-fault-limits.md) |
| Raft admits a coordinator of an earlier release | Fixed: [raft-admitted-earlier-release](bugs/raft-admitted-earlier-release.md) |
| Retained records keep specifications of 8 MiB, so the replicated state has no practical limit | Fixed: [stored-submissions-exhaust-heap](bugs/stored-submissions-exhaust-heap.md) |
| Followers buffer transfers without a limit, and stalled downloads exhaust the leader | Fixed: [stalled-downloads](bugs/stalled-downloads.md) |
| An `OutOfMemoryError` ends the HTTP dispatcher and leaves the process | Fixed: [dead-event-loop-keeps-process](bugs/dead-event-loop-keeps-process.md) |
| A worker whose disk stalls only on reads stays `UP` | Fixed for file systems with direct I/O: [stalled-reads-stay-up](bugs/stalled-reads-stay-up.md) |
| Eight stalled uploads hold all permits for 120 s | Fixed: [stalled-upload-holds-permits](bugs/stalled-upload-holds-permits.md) |
| A follower waits 100 s for a paused leader after an election | Fixed: [follower-waits-for-paused-leader](bugs/follower-waits-for-paused-leader.md) |
| An accepted job still requires its uploaded input files, which also keep their disk space | Fixed: [accepted-job-required-uploads](bugs/accepted-job-required-uploads.md) |
| `ChunkServer` keeps a damaged mapping, and reports nothing, while requests arrive less than 2 s apart | Fixed: [served-mapping-stays-damaged](bugs/served-mapping-stays-damaged.md) |
| Hedged and retried writes leave copies that the leader and `worker_block_bytes` do not count, until the worker registers again | Untried |
| A stop between a rollback and the registration loses the report of forgotten machines in `KnownHosts` | Fixed: [declared-restore](declared-restore.md) |
| After an election, a job's deadline ends early if most sampled hosts stepped forward. A job from before any heartbeat has only the leader's clock. | Fixed: [replicated-timers](replicated-timers.md) |
| `_GENERATION` after a restore in which a worker with an older position reports first | Fixed: [declared-restore](declared-restore.md) |

## Operation

| Lead | State |
|---|---|
| A keyed warm start of 637f048 conflicts after the upgrade | Fixed: [warm-start-key-after-upgrade](bugs/warm-start-key-after-upgrade.md) |
| A stored job with a removed switch fails after the upgrade | Fixed: [removed-switch-fails-stored-job](bugs/removed-switch-fails-stored-job.md) |
| `stagger worker` ignores `node.properties`, and a removed worker registers again | Fixed: [worker-command-ignores-node-properties](bugs/worker-command-ignores-node-properties.md), [removed-worker-rejoins](bugs/removed-worker-rejoins.md) |
| Replaced credentials leave `client.json` behind | Fixed: [credential-replacement](bugs/credential-replacement.md) |
| The service fails after workers were added | Fixed: [added-workers-break-service](bugs/added-workers-break-service.md) |
| One node's directory ends `--foreground` | Fixed: [one-node-directory-ends-supervisor](bugs/one-node-directory-ends-supervisor.md) |
| `cluster stop` misses a renamed directory | Fixed: [stop-misses-moved-directory](bugs/stop-misses-moved-directory.md) |
| One machine counts as two failure domains | Fixed: [one-machine-two-failure-domains](bugs/one-machine-two-failure-domains.md) |
| A drain survives a new disk, and cannot be undone | Fixed: a new disk ends it, as does a removal: [replacement-inherits-drain](bugs/replacement-inherits-drain.md) |
| `curl` rejects a replacement coordinator's new host name | Fixed in the manual's steps for a replacement |
| A cloned machine starts under the original's identity | Fixed: [one-process-for-each-coordinator](one-process-for-each-coordinator.md) |
| `cluster wait` counts drained workers, and `/metrics` omits failed exports | The first is fixed: [wait-counts-drained-workers](bugs/wait-counts-drained-workers.md). The manual lists no gauge for exports. |
| Clients with an old `client.json` find no leader while a moved coordinator leads | Present, by reading: [moved-coordinator-shown-down](bugs/moved-coordinator-shown-down.md) |
| An import may erase the record of a replaced machine's lost shards, if that machine still runs undrained | Fixed: [old-worker-hides-lost-shards](bugs/old-worker-hides-lost-shards.md) |
| `CopyPlanner` tracks free space for each worker, also where workers share a disk, so a plan may overfill a small machine | Untried; two workers on a disk showed nothing |
| An upload evicts no surplus copies | Fixed: [surplus-copies-refuse-upload](bugs/surplus-copies-refuse-upload.md) |
| On one host, a restore does not wait for workers that were added after the backup | Fixed: [declared-restore](declared-restore.md) |
| After two replacements of one coordinator, a peer with an old log may compare it with the first replacement, if that still runs | Fixed: [one-process-for-each-coordinator](one-process-for-each-coordinator.md) |
| A supervisor cannot restart workers if only `vector.jar` is deleted | Fixed: [supervisor-needs-vector-jar](bugs/supervisor-needs-vector-jar.md) |
| `cluster start` on an emptied directory, by hand or under another supervisor, creates a local cluster | Documented in both releases. Only the unit is guarded: [empty-disk-forms-second-cluster](bugs/empty-disk-forms-second-cluster.md) |
| With two hosts, a clock that steps back extends a deadline after a coordinator's restart | Fixed: [replicated-timers](replicated-timers.md) |
| After its timeout, `cluster stop` warns, but lists a surviving process as stopped and exits with 0 | Fixed: [stop-reports-survivor-as-stopped](bugs/stop-reports-survivor-as-stopped.md) |
| `NodeLauncher.stopNodes` waits without a timeout for its own children | Fixed: [stop-reports-survivor-as-stopped](bugs/stop-reports-survivor-as-stopped.md) |
| With negative free space, blocks may move without a blocked job, or to a full disk | Untried |
| For 2 minutes after a restore, expired results may count as unavailable | They now do until their jobs are deleted: [declared-restore](declared-restore.md) |
| A download's host is renamed before it crashes, and `CopyPlanner.isUnrecoverable` ignores temporary files | The first is fixed: [output-catalog](output-catalog.md). The second is untried. |
| Allowed roots that contain the cluster directory expose other nodes' files | Within the promise, which names a worker's own directories |
| Copying the template over a directory that has formed a second cluster keeps `host=127.0.0.1` in `machine.properties` | Fixed: [template-over-local-cluster](bugs/template-over-local-cluster.md) |
| docs/security.md does not replace the template's credentials, and under another supervisor nothing updates `client.json` | Fixed in the manual's steps, which were not run |
| A signal during the first start leaves `cds/work.PID`, and no later start retries, because `create_caches` writes its stamp first | Fixed: [process-launch](process-launch.md) |
| `cluster stop` misses a coordinator once `cluster.properties` names another host for it, and extra workers once `workers` is deleted from `machine.properties` | Fixed: [stop-misses-running-nodes](bugs/stop-misses-running-nodes.md) |
| A machine that starts once without its data disk keeps a lost-disk record, so its older shards are refused | Fixed: [shards-need-evidence](shards-need-evidence.md) |
| `cluster remove A B` that fails at B cannot be repeated, because A gives `NOT_FOUND` | Fixed: [repeated-removal](bugs/repeated-removal.md) |
| `sudo stagger cluster start --workers N` leaves files that the service's user cannot use | Fixed: [root-start-leaves-unusable-files](bugs/root-start-leaves-unusable-files.md) |
| A drain before step 5 of a restore does not copy retained blocks, which another backup may name | Fixed: [declared-restore](declared-restore.md) |
| `job delete` moves `stagger_last_completion_timestamp_seconds` back, and a retry of an unaccepted job lowers `stagger_jobs{state="FAILED"}` | Present, by reading. A fix needs replicated counters. |
| For seconds after a restore, `cluster status` shows an absent worker as `DOWN`, while `cluster remove` says that it is up | Fixed: [down-worker-cannot-be-removed](bugs/down-worker-cannot-be-removed.md) |
| A replaced machine that still runs, and a one-way cut from the leader to a restarting worker, which keeps it out | Untried |

## Dashboard

| Lead | State |
|---|---|
| Work that others do for a paused k-means worker has no marks | Refuted, by reading: backups change no owner. The manual now says so. |
| Paused time counts as computing | Fixed: [pause-counted-as-computing](bugs/pause-counted-as-computing.md) |
| "Under-replicated" stays 0 while repair runs, and a dead worker shows 0 B free | The 0 is right, by a run: results have three copies, and it counts blocks with fewer than two. The 0 B is fixed: [down-worker-has-no-free-disk](bugs/down-worker-has-no-free-disk.md) |
| A dashboard whose own coordinator is paused shows it as `UP` and leader, because `api.js` waits 30 s | Fixed: [status-hides-exclusions-and-elections](bugs/status-hides-exclusions-and-elections.md) |
| Stragglers are listed as 1.1x and 1.6x slow, although the threshold is 1.8 | Fixed: [status-hides-exclusions-and-elections](bugs/status-hides-exclusions-and-elections.md) |
| `JobActivity.recordSummary` never lowers the live `rounds` or `errorBound` after a restart from an earlier checkpoint | Fixed: [status-hides-exclusions-and-elections](bugs/status-hides-exclusions-and-elections.md) |
| `LateWorkerPolicy.selectDispensable` may omit a host from a lookup after 1.5 s of silence, which would hide its download | Fixed: [output-catalog](output-catalog.md) |
| `getOutputGeneration` ignores `ReportedOutputs`, so a second download after a restore may go unreported | Fixed: [output-catalog](output-catalog.md) |
| A host that first starts in a later term repeats `recordRollback`, so hosts that have reported and stopped may count as unreported | Obsolete, by reading |
| `OutputLookupStage.describeCopy` ignores read errors, so a night that no running holder can read may be skipped | Fixed: [catalog-readers](catalog-readers.md) |
| After a restore, workers that missed the lost history may run a queued job before another reports the rollback | Fixed: [declared-restore](declared-restore.md) |
| An export on the workers omits one end of a healed link, so an output there without a generation may survive `--overwrite` | Fixed: [record-before-rename](record-before-rename.md) |
| Streamed k-means with one full disk stalls for 20 s on `OutOfMemoryError`, until the worker restarts | Fixed: [full-disk-streamed-points](bugs/full-disk-streamed-points.md) |
| An upload that is paused beyond its lease exits with 2 instead of 3 | Fixed: [slow-upload-times-out](bugs/slow-upload-times-out.md) |
| A corrupt gzip part with an intact trailer fails a PageRank warm start, while a corrupt bzip2 part is skipped | Fixed: [damaged-part-fails-warm-start](bugs/damaged-part-fails-warm-start.md) |
| `cluster drain A B` cannot be repeated after A's removal | Fixed: [repeated-removal](bugs/repeated-removal.md) |
| Late S3 requests leave k-means arrays in a PageRank output that has replaced them | Fixed: [s3-complete-responses-and-fenced-writes](s3-complete-responses-and-fenced-writes.md) |
| After all jobs are deleted, chained `--rounds` nights on the workers need `--overwrite` | Fixed: [repeat-identity](repeat-identity.md) |

## Catalog, restores and the page-level workloads

| Lead | State |
|---|---|
| A restore loses an `output delete` if no worker that applied it still has its data directory | Reproduced; no fix exists, since two runs leave equal disks: [declared-restore](declared-restore.md) |
| An export without `--overwrite`, before every host has reported after a restore, can replace an output that the backup lacks | Fixed: [declared-restore](declared-restore.md) |
| On a machine whose clock is behind, a returning worker misses a move or an edit within that offset after a deletion | Fixed: [background-deletion](background-deletion.md) |
| A backup between an export's two checkpoints, and a stop between its renames, can leave an incomplete output, which jobs refuse | Fixed: [restore-discards-prepared-parts](bugs/restore-discards-prepared-parts.md) |
| Two clones of a coordinator can form two majorities if the others have different addresses for that id | Fixed: [two-clones-form-two-majorities](bugs/two-clones-form-two-majorities.md) |
| A restart during a second replacement of a coordinator at a new address blocks elections until its directory is emptied | Untried; from reading |
| `job result --round latest --output-on-workers` ignores `--round` | Fixed: the command names the conflict. |
| Python's `find_latest_output` returns a recorded PageRank night whose directories were removed, and the job fails | Fixed: [python-finds-removed-ranks](bugs/python-finds-removed-ranks.md) |
| `--init OUT` during an overwrite of `OUT` can exit with 2 instead of repeating the lookup | Fixed: [init-races-with-overwrite](bugs/init-races-with-overwrite.md) |
| A worker with `--worker-memory 3g` had 3,350 MiB resident during k-means | Fixed for workers of 600 MiB or more: [worker-memory](worker-memory.md) |
| Generated web graphs need 24 to 26 rounds, and cnr-2000 needs 30. Generated hosts have at most 50,000 pages. | Seen: [lifted-graph](lifted-graph.md) |

## Partial faults, losses and overload

| Lead | State |
|---|---|
| A recomputed result is read, then expires or is deleted, and a restore follows. Its manifest block is gone, so the first run's values could be served. | Fixed: [restore-revives-replaced-result](bugs/restore-revives-replaced-result.md) |
| One worker reads all of a lost worker's point partitions again at once, which could exceed its memory | Fixed: [reread-without-backpressure](bugs/reread-without-backpressure.md) |
| A worker of an exact round holds one more encoded table, and copies of up to 1/64 of its memory under frequent losses. Admission counts neither. | Untried |
| Block reads, uploads and repair still try an excluded worker, and rely on hedging | Untried with a further loss, or at scale |
| A worker that is slowed more than four times can be excluded during an import, which may cost more than keeping it | Seen on one machine |
| Among 1,000 healthy workers, k-means moved 6,855 slices in 10 rounds, and each export restarted because "a member is silent" | Seen: [overloaded-workers](overloaded-workers.md) |
| The final rules of exclusion have not run on 1,000 workers | Untried |
| A scheduler with one thread has no busy signal | Open |
| Large k without prefixes has no panel bounds, and the replay of seeding has no prefixes | Open: [kmeans-avx2](kmeans-avx2.md) |
| Repeating a slow holder's inputs in `collect` and `resolve`, as in `build`, would save up to 8 s on 250 machines | Open: [import-tail](import-tail.md) |
| `AttemptTable` can run a full collection during an attempt, for blocks of an earlier job | Seen: [import-tail](import-tail.md) |
| With VNNI, k-means' collector uses 26 core-seconds a machine on `page`, against 1 to 6 with AVX2 | Probably fixed, and not measured at that size: [profiles-of-another-processor](bugs/profiles-of-another-processor.md) |
| A worker with replaced blocks registers and is lost before it deletes them, the job is deleted, and a restore follows | Untried; from reading: [restore-revives-replaced-result](bugs/restore-revives-replaced-result.md) |
| A recomputed result may stay unreadable if its manifest's holders are removed just after a restore | Untried; from reading |
| The full-disk policy counts excluded workers' space, so a job may restart every 35 s | Untried; from reading |
| After an election during a cut, jobs were refused with "1 answer" although two failure domains reached the leader | Seen once |
| Admission omits the room for a lost domain for stored points, and for the model beside the points' state | Untried |
| Heartbeats have no priority, so bulk traffic could starve them below about 2 Mbit/s | Untried |
| k-means with many equal centroids is very slow: 68 s for 3 rounds of 20,650 points with k = 4,111 | Seen, in a15f75d7 too |
| A `--vertices` or `--teleport` list of names with spaces gets an error that asks for `--header` | Seen |
| JSON Lines with the keys "1" and "2" can be refused with `--columns 1,2` | Seen |
| A warm-start part with zeros in its middle fails the job | Seen |
| `{previous-date}` skips a night for which the client has an empty directory, whereas Python raises | Seen |
| An excluded worker sends 1.5 to 2.5 times the bytes of its files during an import | Seen |
| A repeat of a complete uploaded `run` waits 107 s while a machine is down, against 1 s in a15f75d7 | Seen |
