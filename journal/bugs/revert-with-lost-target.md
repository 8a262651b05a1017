# A revert deleted the retained output of a machine that had lost its target

- **Found by:** an independent tester (model), on real processes.
- **Symptom:** An overwrite lost its result, its input and one machine's renamed directory. It failed, and the catalog returned to the earlier generation, but that output had 11,660 to 27,167 of 30,000 rows.
- **Cause:** `RetainedOutputs` restored the retained directory only over the attempt's own generation. With a missing target, it deleted the staging directory, which had the only copy of the earlier parts.
- **Fix:** A revert also restores into a missing or empty target, if the staging directory has an output other than the attempt's own. That includes the unconfirmed attempts of earlier releases.
- **Cost:** One or two directory listings for each revert that does not find its generation.
- **Test:** `RetainedOutputsTest.restoresTheEarlierOutputIfTheTargetIsLost` and the three tests after it.

Restoring whenever the target is missing would be wrong: before the rename, the staging directory has the attempt's own content, which may be incomplete.

A target that has files but not the attempt's `_GENERATION` still counts as another writer's, and the retained directory is deleted. That case has no test.
