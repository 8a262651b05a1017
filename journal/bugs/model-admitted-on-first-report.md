# A model was accepted on one worker's report, and failed on another's

- **Found by:** independent tester (model), k-means.
- **Symptom:** with one 48-thread worker among three of equal memory, 20 of 20 jobs were accepted and then failed.
- **Cause:** the model's memory depends on the thread count, and the first report accepts the job.
- **Fix:** a report that comes after acceptance [excludes its worker](small-worker-failed-accepted-job.md). One that comes before still refuses the job, so on such a cluster the order of the reports decides between a refusal and a result.
- **Other options:** waiting for every member's report would let one paused worker delay every acceptance.
- **Cost:** one restart of the stage.
- **Test:** `MemoryShortageScenarioTest.aJobIsNotFailedByTheReportThatFollowsItsAcceptance`.
