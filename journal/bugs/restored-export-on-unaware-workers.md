# A restored export replaced a newer output before any worker revealed the restore

- **Found by:** a developer (model), as what remained of [the first fix](restored-export-replaces-newer-output.md).
- **Symptom:** the backup had an unfinished export with `overwrite`. Workers that had missed the lost history started first and ran it, which replaced a later job's confirmed output.
- **Cause:** only a worker that has seen the lost history reveals a restore. To all other nodes it is a restart. The one remaining witness is the output, which did not say when it was exported.
- **Fix:** every publisher writes `exportSubmitTime` into `job.json`: the leader's time at the export's submission, or the client's for a download. Each restore starts a new term, so an overwrite from an earlier term refuses an output whose time lies between its own submission and the start of its attempt. The check is part of the atomic replacement, on disks and on S3. For an output of an earlier release, the job's `endTime` is a lower bound. Exports to one location run in the order of their submission, so a queue of them survives a restart.
- **Rejected, not built:**
  - Waiting for every worker: the backup need not know them, and a restart with a dead machine would block the export.
  - An id as the order: two clusters' ids are not comparable, so an election could fail an ordinary overwrite.
  - The modification time of `job.json`: the predecessor in a queue publishes after its successor's submission.
  - A separate file: on S3 it is not read atomically with `job.json`, and an earlier client's retry takes it for a user's file.
- **Cost:** one field in `job.json`, which the clients drop when they parse a status, and two in an assignment. After a plain election, an overwrite also fails if a later export has overtaken it, which a client's export or another name of the path can. The later output stays. A clock that is wrong by more than the interval between two exports can hide their order, or fail an overwrite that spans an election. The first fix needs no clock, and stays.
- **What remained:** with `on-workers`, the later output can be entirely on machines that are still down. Its files stay, but the restored export published a higher `_GENERATION` on the others, until a [later fix](restored-export-generation.md).
- **Tests:** `RestoredExportScenarioTest.aLaterOutputStaysIfWorkersThatMissedTheLostHistoryStartFirst`, `ExportTimesTest` and `StaggerClientTest.jobFileHasTheExportTimeBesideTheStatus`, with the control `OverlappingExportScenarioTest.queuedOverwritesCompleteAfterARestart`.
