# k-means uses older centroids after a replaced generation was deleted

- **Found by:** an independent tester (model), output generations.
- **Symptom:** hosts miss an overwrite, return and delete their replaced generation. The hosts of the current one stop. `{previous-date}` then selects the night before, and `--init` uses a client's copy of the replaced generation.
- **Cause:** `OutputLookupStage.describeCopy` consults `MissedPublications` only if its host still has a generation.
- **Fix:** one rule, in `PublicationHosts`. The coordinators' record of a publication holds while an absent host may have it, unless a host that took part is up: only that host's disk can show a user's deletion or restore.
  An assignment now has each such publication's location, so a host reports it without a local generation, also as a child directory. That covers a night at a new path too, which the hosts that are up never had.
- **PageRank** to a tolerance starts cold from such a night. Otherwise the better lookup would have failed it with `PATH_NOT_VISIBLE`.
- **Rejected, not built:** trusting the record while a host that took part is up without the output. A deleted night and one stopped machine would then refuse every k-means.
- **Cost, not measured:** k-means and PageRank with `--rounds` fail instead of starting from an older night. While a host is absent, an assignment has up to 1,000 locations, now also those that precede an added machine.
- **Limits:** the record covers 1,000 paths, and a restore loses the publications after its backup.
- **Tests:** `OutputAsInputScenarioTest.aLookupReportsTheHighestGenerationAfterTheReplacedOneIsDeleted` failed before. `aNightThatOnlyAbsentHostsHaveIsTheLatestAndStartsPageRankCold` covers a new path, and `aLookupSkipsAnOutputThatWasDeletedOnAHostOfItsExport` a user's deletion.
