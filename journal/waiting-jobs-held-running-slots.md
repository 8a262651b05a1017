# Jobs that waited for a machine delayed all other jobs

**Found by** an independent tester (model), lost shards and clocks. For missing paths it is a regression of [d0055a00](single-file-on-absent-host.md).

**Symptom.** A machine had just gone down, and four jobs named paths that exist nowhere. PageRank on a stored dataset then took 104 s instead of 3 s.

**Cause.** `JobScheduler` counted jobs with a deferred failure among the 4 running jobs.

**Fix.** They no longer count, like jobs that are suspended for memory or disk.

**Cost.** Not measured. When such a job resumes, a later one beyond the limit is queued again and restarts from its checkpoint.

**Test.** `LostShardScenarioTest.jobsThatWaitForAnAbsentHostDelayNoOtherJob` failed before.
