# `**` read only one depth

- **Found by:** an independent tester (model), formats.
- **Symptom:** `links/**/*.csv` completed on 1,000 of 3,000 edges.
- **Cause:** Each name has its own matcher, so `**` meant `*`.
- **Fix:** `**` is an error that names the alternatives: the directory, which is read recursively, or `*`.
- **Cost:** A glob that used `**` for one depth must be rewritten.
- **Test:** `ListingCompletenessTest.refusesARecursiveWildcard`.
