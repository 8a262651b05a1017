# A TSV output with an id of 1 MiB could not be read

**Found by** an independent tester (model), clients.

**Symptom.** `verify` and a warm start failed with `the line exceeds the limit of 1048576 bytes`.

**Cause.** An id from Parquet may have 1 MiB. Its output row also has a value, and may have doubled quotes, but had the same limit.

**Fix.** A result table has the line limit `FileSplit.MAX_RESULT_ROW_BYTES`. That alone failed on an upload, whose sample of 32 rows
read beyond the fetched blocks, so the sample now has only rows that start in the first 64 KiB.

**Cost.** A worker fetches 4 MiB after a split of an uploaded result table, and for the head of any upload, instead of 2 MiB.

**Test.** `ResultRoundTripTest.readsAnIdOfTheMaximumLengthInOneLine` failed before. `UploadedQuotesTest.readsAWarmStartWithRowsOfTheMaximumLength` covers uploads.
