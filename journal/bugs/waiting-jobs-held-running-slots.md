# Jobs that waited for a machine delayed all other jobs

**Found by** an independent tester (model), lost shards and clocks. For missing paths it is a regression of [d0055a00](single-file-on-absent-host.md).

**Symptom.** A machine had just gone down, and four jobs named paths that exist nowhere. PageRank on a stored dataset then took 104 s instead of 3 s.

**Cause.** `JobScheduler` counted jobs with a deferred failure among the 4 running jobs.

**Failed attempt, in 7c467a1d.** They no longer counted, like jobs that are suspended for memory or disk. When such a job resumed, a later one beyond the limit restarted from its checkpoint.
A recorded history then listed five jobs as `RUNNING` in 17 polls, against the limit of 4. That broke a promise to save a delay of at most 2 minutes, so it was undone. A fix must also show a waiting job as `QUEUED`.

**Test.** `LostShardScenarioTest.jobsThatWaitForAnAbsentHostDelayNoOtherJob` is expected to fail.
