# Cancelling a recomputation failed the job that waited for it

- **Found by:** independent tester (model), from reading. Reproduced in the simulator.
- **Symptom:** `job cancel` of the listed recomputation failed another, accepted job with `DATA_LOST`.
- **Cause:** The leader took the cancellation as proof that the data cannot be recomputed.
- **Fix:** It only delays the next recomputation by 30 s.
- **Cost:** To stop a recomputation for good, cancel the job that waits for it too.
- **Test:** `RecomputeSafetyScenarioTest.aCancelledRecomputationIsRepeatedForTheJobThatNeedsIt`.
