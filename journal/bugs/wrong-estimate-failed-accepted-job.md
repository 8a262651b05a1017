# A wrong memory estimate failed an accepted job

- **Found by:** the developers (models), as a documented limit; a review of the promises showed that it contradicts the guarantee for accepted jobs.
- **Symptom:** an accepted job that ran out of memory twice on a cluster of its original size failed, and its stored input was deleted.
- **Cause:** [the policy](../out-of-memory.md) took an error without a fault for a leak in the job.
- **Fix:** an accepted job with a built-in algorithm is suspended instead. It resumes with more memory, or when workers of the same size have restarted. A user's jar can leak, and an export loses nothing by failing, so both keep the earlier rule.
- **Cost:** a job that no cluster can hold waits until it is cancelled or reaches its deadline. It holds its disk space, but no memory and no running slot. The estimates remain fitted constants.
- **Test:** `OutOfMemoryScenarioTest.anAcceptedJobWaitsForLargerWorkersIfItsEstimateIsWrong`. With `aJobThatIsNotAcceptedFails` it replaces `aJobFailsIfNoFaultExplainsTheError`, which asserted the bug.
