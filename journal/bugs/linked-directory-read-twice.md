# A linked directory was read twice

- **Found by:** an independent tester (model), inputs.
- **Symptom:** With `day1`, `day2` and `current -> day2`, a job read 4,500 edges instead of 3,000.
- **Cause:** The listing did not compare real paths.
- **Fix:** `LinkAliases` keeps one name of each directory entry, preferably the one without links, and drops a link to a file that is itself listed.
- **Cost:** One more `lstat` for each local file. Speed was not measured.
- **Test:** `ListingCompletenessTest.listsALinkedDirectoryOnce` and `dropsALinkToAListedFileButKeepsLinksIntoACache`.

Comparing the real paths of all files was rejected: a content-addressed cache links two equal shards to one blob, and both are input.
