# Open: limited S3 credentials can hide a table's log

- **Found by:** a review (model) of the journal and the documents.
- **Symptom:** With credentials that are limited to a Delta table's subdirectory without `=`, deleted rows are read.
- **Test:** `S3ListingTest.refusesAConvertedTableWhoseLogTheCredentialsHide`, expected to fail.

## Why no request tells

| Intention | Listing `table/x7/` | Any request outside it |
|---|---|---|
| `x7` is a directory of plain Parquet, shared by a prefix policy | `part-0.parquet` | 403 |
| `x7` is a random prefix of the Delta table `table` | `part-0.parquet` | 403 |

Delta's data files are ordinary Parquet, and converting a directory to a table does not rewrite them, so their bytes can be equal too. Refusing after any denial would refuse the first,
which is how buckets are commonly shared. [table-detection.md](../table-detection.md) lists the other rejected rules.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
