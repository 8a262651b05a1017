# An S3 glob read uncommitted and superseded files

- **Found by:** an independent tester (model), services.
- **Symptom:** `table/part-*` completed during a Hive, S3A or Databricks write, or read files that a commit had removed.
- **Cause:** A glob with a literal prefix listed only that prefix and `_temporary`.
- **Fix:** It also lists the prefixes `_` and `.`, so the filter sees what it sees locally.
- **Cost:** One more list request. The credentials must allow both prefixes.
- **Test:** `S3ListingTest.aGlobWithALiteralPrefixFindsUncommittedWrites`.
