# A short outage failed an accepted job on a stored dataset

- **Found by:** independent tester (model), on real processes.
- **Symptom:** Two holders were down for some seconds. A job with `--dataset` and an uploaded or deleted `--teleport` failed with `DATA_LOST` or `PATH_NOT_VISIBLE`, although no disk was lost.
- **Cause:** The entry that replaced the dataset reset every stage of every reader, its finished join included, and kept nothing to return to.
- **Fix:** The replacement leaves readers alone. A reader switches by an entry of its own, which keeps its earlier source and stages, and which is not proposed if its join read an upload. [The design](../recomputation-invariant.md).
- **Cost:** Old blocks stay pinned longer.
- **Test:** `RecomputeSafetyScenarioTest.aReaderThatCannotRepeatItsJoinWaitsForTheHolders`, `RecomputeSimulationTest`.

A reader whose iteration had finished kept the old manifest, for which the leader then found no producer. A reader now finds its dataset by id, whatever manifest it has.
That case came from reading, and has no test of its own: an attempt to hold a simulated job before its completion let it complete.
