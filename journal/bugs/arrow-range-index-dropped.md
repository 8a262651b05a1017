# An Arrow file lost its named `RangeIndex`

- **Found by:** an independent tester (model).
- **Symptom:** A frame with the index `page` and the columns `link, clicks` gave the edges from `link` to `clicks`.
- **Cause:** pandas stores such an index only in the metadata. The Arrow reader compared its length with a row count of 0, and had no column for it.
- **Fix:** It is the column after the fields, as in Parquet.
- **Cost:** Each split of such a file reads the headers of all batches, to count the rows.
- **Test:** `ArrowFormatTest.aNamedRangeIndexIsAColumn`.
