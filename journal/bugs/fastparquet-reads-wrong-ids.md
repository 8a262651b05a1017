# fastparquet read wrong ids from Parquet outputs

**Found by** an independent tester (model), clients.

**Symptom.** pandas without PyArrow reads with fastparquet. It returned other ids without an error, crashed on 64-bit hashes, and rejected strings.

**Cause.** The writer of parquet-floor always writes version 2 pages, whose delta encodings fastparquet decodes wrongly. The files were valid.

**Fix.** `ParquetTableWriter` configures the writer of parquet-java itself: version 1 pages, plain ids, and plain or dictionary values.
fastparquet, PyArrow, Polars and DuckDB return the same rows for the five tables below as PyArrow does for the old files.
Stagger still reads earlier outputs, and fastparquet still misreads them.

**Cost.** Larger files, most of all for sorted ids. 2 million rows, second write in a JVM, three alternating runs on a busy machine:

| Ids, values | MB before | MB after | Seconds before | Seconds after |
|---|---|---|---|---|
| Consecutive, float64 | 16.0 | 24.0 | 0.29-0.35 | 0.25-0.31 |
| Consecutive, 1,000 labels | 2.5 | 10.5 | 0.24-0.26 | 0.18-0.24 |
| Random 40-bit, float64 | 26.4 | 30.9 | 0.38-0.52 | 0.31-0.37 |
| Random unsigned 64-bit, float64 | 32.2 | 32.0 | 0.33-0.41 | 0.19-0.23 |
| URLs, float64 | 34.3 | 38.1 | 0.68-0.92 | 0.60-0.70 |

**Test.** `ParquetTableWriterTest.writesOnlyVersion1PagesAndEncodings` failed before. `readsTheVersion2OutputOfEarlierReleases` covers the old files.
