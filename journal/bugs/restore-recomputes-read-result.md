# After a restore, a result that had been read was replaced by other values

- **Found by:** independent tester (model), on real processes.
- **Symptom:** An export after a restore, while the holders were still stopped, differed in every rank from an export before it.
- **Cause:** The record of the first read rolled back with the metadata. The leader also recomputed while workers had not reported.
- **Fix:** A restore marks every complete result as read, and so does the upgrade of a cluster that was restored before. Nothing is recomputed until every worker has reported or is removed.
- **Cost:** A result from before a restore that loses all three copies gives `DATA_LOST`, even if nobody read it.
- **Test:** `RecomputeSafetyScenarioTest.aResultThatWasReadAfterTheBackupKeepsItsValues`, `RecomputeUpgradeTest`.

Waiting for the reports alone is not enough: the holders can report and stop again, which is the test's second case.
A job that was still running in the backup resumes, and can give other values within its tolerance than it gave in the lost history. The restored cluster has no record of those.
