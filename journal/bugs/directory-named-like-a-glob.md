# A working directory with brackets selected its sibling

- **Found by:** an independent tester (model), inputs.
- **Symptom:** In `run[1]`, `--input '*.csv'` read `run1/edges.csv`.
- **Cause:** The client prepends the working directory, and the glob started at the first name with a wildcard.
- **Fix:** It starts at the first such name that does not exist literally. That rule already held for the whole location, and it needs no escaping in any client.
- **Cost:** None measured.
- **Test:** `ListingCompletenessTest.takesTheNameOfAnExistingDirectoryLiterally`.
