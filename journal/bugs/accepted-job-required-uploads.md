# An accepted job still required its uploaded input

**Found by:** an independent tester (model), core, by reading. In the simulator, an accepted PageRank failed with `DATA_LOST` after a restart that lost both copies of its uploaded edge file, although its dataset was intact (C6).

**Cause.** `JobRecord.uploads` held input files, vertex values and attachments until the job ended, and every stage required all of them before it started.

**Fix.** `JobStage.collectRequiredUploads` derives them from the unfinished stages: the import reads every file, the join reads the vertex values, and attachments stay to the end. The scheduler checks only those, which also covers a job that an earlier release has imported. Each commit drops the other references, so the files free their disk space. `StageCommit.releases_uploads` keeps the outcome of old entries.

**Rejected.** Dropping the references alone leaves the unfinished jobs of an upgrade with the bug.

**Cost.** A metadata backup from before the import's commit names blocks that are now deleted at that commit, and no longer at the job's end. The job was not accepted in such a backup.

**Test:** `UploadRetentionScenarioTest`.
