# The client uploaded its machine's parts of a stale output

**Found by** an independent tester (model), outputs.

**Symptom.** A job completed on 10,974 of the 30,000 rows of a table that only a replaced generation had.

**Cause.** The workers reported `PATH_NOT_VISIBLE`, so the client uploaded what it had. [job-reads-several-outputs.md](job-reads-several-outputs.md) ended that while the stale machine runs a worker, but not while its workers are down.

**Fix.** Before an automatic upload, `PartialOutputs` refuses the parts of an original output with several `_GENERATION_HOSTS`.

**Cost.** An automatic upload lists its files twice.

**Not covered.** `--upload always`, a single named file, a copy and an output of an earlier release are uploaded as they are. The last has no `_INODE`, so it cannot be told from a gathered copy.

**Test.** `UploadCompletenessTest.uploadsACopyButNotOneMachinesPartsOfAnOutput` failed before. `OutputAsInputScenarioTest.aTableOfOnlyALowerGenerationDoesNotTriggerAnUpload` covers the tester's case.
