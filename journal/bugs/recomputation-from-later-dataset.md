# A result was recomputed from another dataset of the same name

- **Found by:** two independent testers (models), from reading. Reproduced in the simulator.
- **Symptom:** The dataset was deleted, the leader's clock stepped back, and other data was imported under the name. The export of a lost result then succeeded with the ranks of the other graph.
- **Cause:** A job's dataset was any one of that name that was created before the job's submission, by the leaders' clocks.
- **Fix:** A dataset has the id of its import job, and each reader records it. The check whether a repeated import still has its dataset compared times too, and now uses the id.
- **Cost:** Two strings in the metadata. The upgrade assigns the ids of existing records once, by their times.
- **Test:** `RecomputeSafetyScenarioTest.aResultIsNeverRecomputedFromALaterDatasetOfTheSameName`, `RecomputeUpgradeTest`.
