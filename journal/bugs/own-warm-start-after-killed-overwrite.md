# After a killed overwrite, a job that starts from its own output could never run again

**Found by** a developer (model), while checking which readers get a whole output after a kill.

**Symptom.** `--warm-start OUT --output OUT --overwrite` was killed during its publication, on S3 or between two renames. Every repeat then failed on its warm start.
`verify`, other warm starts and Python's `Output` failed too, although a whole output was in the staging area.

**Cause.** Only an export repaired the output, and that comes after the job.

**Fix.**

- Locally, a command first moves the earlier output back, by the revocation that exports use. A publisher that was only paused starts again, and succeeds.
- On S3, a warm start reads the staged content of the claim's owner. A listing of such content counts only if its `job.json` still exists afterwards.
- An idempotency key ignores the staging directories in a warm start's location, unless the job has a fixed round count. A stored entry of this kind changes no state under either rule.
- Python's `Output` opens the hidden directory in both cases, and changes nothing. `find_output` still returns `None`, since its caller may read the prefix with Spark, or skip the export.

**Other options.** A reader could finish the S3 publication, and so repair the prefix for all readers. But it cannot tell a killed owner from a slow one.
Revoking the owner fails a healthy export. Helping it races with its rollback, which would put the old `job.json` beside deleted parts.

**Limits.** A rollback deletes the staged content before it restores `job.json`. After a kill between those, no directory has a whole output, and readers fail until the next export.
`run` still refuses a fixed warm start from another job's interrupted S3 output, because it lists that prefix for its key.

**Cost.** One HEAD for a warm start on S3. One listing of the parent for a local output or warm start that does not exist.

**Test.** `RepeatedCommandTest.aCommandRestoresAnOutputThatAKillLeftBetweenTwoRenames` and `aKeyIgnoresThatAWarmStartIsReadFromItsStagedOutput` failed before.
`S3PublicationTest.aReaderRecoversAWholeOutputAfterAKillAtAnyRequestOfAnOverwrite`, `LocalStagingAreaTest.aReader*` and `test_recovery.py` cover the rest.
With real processes, the client got `SIGKILL` at a copy on SeaweedFS, and at the second rename while `renameat2` returned `EINVAL`.
