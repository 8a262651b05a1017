# One export drew the same generation in two histories

- **Found by:** a developer (model), as a limit of [reserved generations](restored-export-generation.md).
- **Symptom:** an export ran on disjoint machines before and after a restore. The machines with the highest `_GENERATION` had 516 rows for 258 vertices.
- **Cause:** only an arbitrary step from 1 to 5,000 separated the two runs. Neither can observe the other's disks.
- **Fix:** the submission records the registered hosts, so every history with that job has the same list. A generation belongs to the host at its remainder by the host count, and an attempt takes the next one that belongs to a member.
  Disjoint attempts therefore differ, and one that overlaps a publication observes it.
- **Rejected, not built:** comparing `_GENERATION_PARTS`, which would protect jobs but no other reader. The current worker table, which differs between the histories once a host joins.
- **Cost, not measured:** the host names in the record of each export on the workers. An attempt skips fewer generations than there are hosts.
- **Limit:** an attempt whose hosts have all joined after the submission has only the arbitrary step.
- **Test:** `RestoredExportScenarioTest.anExportThatRunsOnDisjointHostsInTwoHistoriesHasEachRowOnce` failed before.
