# A second outage discarded the import that had replaced a lost one

- **Found by:** an independent tester (model). It was in no release.
- **Symptom:** three of five disks were lost, and the job imported again on the other two. Before its first round the input was deleted, and those two paused. The job failed with `DATA_LOST`.
- **Cause:** [a job keeps its earlier import](reimport-rejects-tolerance.md) until a round commits, and a recomputation saved the current stages only if it had no earlier ones. So the job returned to the lost import.
- **Fix:** stages that have all been finished again replace the earlier ones when the next recomputation starts.
- **Cost, by reading:** after two recomputations without a round, the job cannot return to its first import, whose partitions may alone meet its tolerance.
- **Test:** `RecomputeToleranceScenarioTest.aSecondOutageKeepsTheImportThatHasReplacedALostOne` failed before.
