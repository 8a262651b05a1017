# `--file-count` accepted an outdated link

- **Found by:** a review (model) of the documents and the journal.
- **Symptom:** One machine's link named an earlier night, and the job succeeded on a mix of two nights.
- **Cause:** The comparison of link targets was withdrawn for a count, to keep links to `volume-1` and `volume-2` working.
- **Fix:** A count on the machines' own disks needs equal targets too. The other layout opts in by making the link an allowed root, or with `--file-count any`, which still checks manifests.
- **Cost:** That layout needs an upgrade step.
- **Test:** `LocationMeaningScenarioTest.aStaleLinkIsRefusedUntilItIsUpdated` asserted the wrong run, and failed before in its new form. `findsALostShardBehindLinksWithOtherTargetsOnEachHost` keeps its loss, and now opts in for its first job.
