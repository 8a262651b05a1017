# A partition of a Delta table was read if its files ended in `.parq`

- **Found by:** an independent tester (model).
- **Symptom:** `--input table/day=1` on a converted table included deleted rows if the names ended in `.parq`, `.pq` or `.parquet.gzip`.
- **Cause:** The reader recognizes Parquet by its magic number, but [the check for a log](s3-hidden-table-log.md) did so only for names without a dot.
- **Fix:** The check reads the magic number of the first file with each suffix in each directory. Digits in a suffix are ignored, so `part.0001` and `part.0002` are one sample. A longer list of suffixes would have missed the next one.
- **Cost:** A listing reads 4 bytes more for each directory and suffix other than `.parquet`. All partitions of a directory count as one.
- **Not examined:** Names that state another format, such as `.csv`. Reading them too added requests to every listing of text on S3.
- **Test:** `FileAccessTest.refusesAPartitionOfAConvertedTableWithAnySuffix` failed before.
