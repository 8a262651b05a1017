# A recomputed result never got its third copy

- **Found by:** independent tester (model), on real processes.
- **Symptom:** Two copies after 65 s, until the next election.
- **Cause:** `CopyGoals` knew a result by its job's id, which a recomputation keeps.
- **Fix:** It compares the manifests.
- **Cost:** One map of the retained results for each state version. Not measured.
- **Test:** `RecomputeSafetyScenarioTest.aRecomputedResultGetsItsThirdCopy`.
