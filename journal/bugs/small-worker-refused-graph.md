# A small worker made admission refuse a graph job

- **Found by:** an independent tester (model), before a release.
- **Symptom:** A job that two workers of 1,200 MiB ran was refused once a third of 96 MiB had joined.
- **Cause:** The new check of each worker's share also planned a grid without the largest domain, in which the small worker was the standby of every unit.
- **Fix:** After a loss, admission compares only the sums again. The planner still spreads the standbys for that loss.
- **Cost:** Such a job waits if a large worker is lost, as it would without the small one.
- **Test:** `GraphMemoryScenarioTest.aSmallThirdWorkerDoesNotMakeAdmissionRefuseAJob`. It was not run without the fix.
