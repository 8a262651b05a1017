# Recognizing the files of a transactional table

## Problem

A table's directory keeps files with deleted rows. Detection looked for a log only above the first Parquet file, and only inside the allowed roots.
It missed Iceberg's `write.data.path`, a log above the root, the second table of a glob, and a glob of streaming CSV files.

## Decision

The listing checks the ancestors and the footer of one file in each directory; the partitions of a directory count as one. Checking in the Parquet reader
would cost no extra read, but the reader does not know that a user named a single file, which must stay readable.

| Evidence | Finding |
|---|---|
| The footer key `iceberg.schema` | The first guess. Iceberg's Java writer sets it, but PyIceberg 0.11.1 does not. |
| Field ids alone | Other writers may set them, and so may a plain export of a table. |
| Field ids, with the root name `table` or Iceberg's file name | Chosen. The file name was observed with PyIceberg. The root name is from the source of Trino's writer; no Java writer was run. |
| `_hoodie_commit_time`, with Hudi's file name | Chosen. Tested on a constructed footer only. |
| Delta Lake and streaming files | They look like plain Spark output. If S3 denies listing their log, they are still read. |
