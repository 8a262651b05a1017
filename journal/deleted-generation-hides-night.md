# k-means uses older centroids after a replaced generation was deleted (open)

- **Found by:** an independent tester (model), output generations.
- **Symptom:** hosts miss an overwrite, return and delete their replaced generation. The hosts of the current one stop. `{previous-date}` then selects the night before, and `--init` uses a client's copy of the replaced generation.
- **Cause:** `OutputLookupStage.describeCopy` consults `MissedPublications` only if its host still has a generation.
- **Fix:** not attempted, for lack of time. An assignment has only path hashes, so a host cannot name a deleted child directory. It would need each publication's location, and the lookup would have to merge replacements that have no local generation.
- **Test:** `OutputAsInputScenarioTest.aLookupReportsTheHighestGenerationAfterTheReplacedOneIsDeleted` is expected to fail.
