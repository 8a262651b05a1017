# A deleted warm start prevented a recomputation

- **Found by:** independent tester (model).
- **Symptom:** A PageRank to a tolerance gave `DATA_LOST`, because its warm start was deleted or had been uploaded.
- **Cause:** The recomputation repeated the join, although the warm start changes only the time to converge.
- **Fix:** Such a job runs again without its warm start. A join that has no other input is skipped.
- **Cost:** A recomputation is a cold run, even if the warm start still exists. Not measured. Trying the warm start first would add a wait of up to 2 minutes for the machines that held it, which are the ones that are down.
- **Test:** `RecomputeSafetyScenarioTest.aRunningJobIsRecomputedWithoutItsWarmStart`, `.aResultIsRecomputedWithoutItsWarmStart`.
