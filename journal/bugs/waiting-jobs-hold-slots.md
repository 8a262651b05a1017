# Jobs that waited for a machine blocked the queue, and suspended jobs counted as running

- **Found by:** reviews and an independent tester (models).
- **Symptom:** Four jobs that waited for an absent host kept all others queued for 2 minutes. With jobs suspended for memory, disk or a recomputation, more than four were `RUNNING`.
- **Cause:** The wait for a host was no suspension, and the listed state only said whether a job had ever started.
- **Fix:** That wait is a suspension. It is derived in each reconciliation, so jobs whose host returns take the [next free slots](election-aborts-running-job.md) in order. The view lists at most four started jobs as `RUNNING`, suspended ones last. The stored state is unchanged.
- **Cost:** A job can go from `RUNNING` back to `QUEUED`.
- **Test:** `AbsentShardHolderScenarioTest.jobsThatWaitForAnAbsentHostDelayNoOtherJob` and `MemoryShortageScenarioTest.atMostFourJobsAreListedAsRunningWhileSomeAreSuspended` were expected to fail.
