# After a restart, no work moved from a paused worker

- **Found by:** independent tester (model), graphs.
- **Symptom:** PageRank on a dataset from before `cluster stop` stayed at one round for a whole 7 s pause.
- **Cause:** a manifest names its holders by incarnation, and workers got it as it was committed, so they found no holder among the members.
- **Fix:** an assignment names the current live holders of its source, vertex values and checkpoint. This also covers repaired copies, k-means and exports.
- **Cost:** a new log field, so that earlier entries replay unchanged. Copies that repair makes during an attempt count from the next one.
- **Test:** `MemoryShortageScenarioTest.anAssignmentNamesTheHoldersAfterTheirRestart`.
