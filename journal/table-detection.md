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
| Delta Lake and streaming files | They look like plain Spark output, so only their log identifies them. |
| Names that end in `.parquet` or look like Spark's | Too narrow: the source of Trino's Delta writer adds no suffix. Any name with a UUID is checked too. |

## A log that S3 does not list

A denied listing counted as no log, so a Delta partition was read with its deleted rows.

| Rule | Finding |
|---|---|
| Refuse after any denial | Credentials are commonly limited to a prefix, so plain inputs would be refused for a denial far above them. |
| Accept if the directory has `_SUCCESS` | A table converted in place would keep that file. |
| Request the first log entry by name | Old entries are deleted, and without permission to list, a missing key is a 403 too. |
| **Refuse after a denial at the nearest directory that is no `name=value` partition** | Chosen. That is a table's root by convention. Tested with prefix-limited credentials on SeaweedFS. |

The rejected rules were not built. The chosen one also refuses a plain partition under such credentials; the error names the prefix to allow.
Delta's protocol permits data files in any visible subdirectory, such as a random prefix. Credentials that are limited to such a subdirectory still hide the log.
