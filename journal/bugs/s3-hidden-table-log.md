# A Delta table that was converted from plain Parquet was read with its deleted rows

- **Found by:** a review (model) of the journal and the documents; the files without a suffix by a developer (model).
- **Symptom:** Deleted rows were read in two cases. The S3 credentials allow only a subdirectory of the table without `=`, and the names have no UUID. Or one partition is read, with any credentials, and the names have no suffix, like Hive's `000000_0`.
- **Cause:** The checks selected files by Delta Lake's own names, but a conversion keeps the names that the files had.
- **Fix:** They apply to every Parquet file. The first file without a suffix in each directory is identified by its magic number. Parquet below a denied parent needs `_SUCCESS`, a manifest or `--file-count`, and the error says so.
- **Cost:** Plain Parquet without `_SUCCESS`, such as that of pandas, needs one of those if the credentials end exactly at the input's directory. A listing reads 4 bytes more for each directory with names without a suffix.
- **Test:** `S3ListingTest.refusesAConvertedTableWhoseLogTheCredentialsHide` and `FileAccessTest.refusesAPartitionOfAConvertedTableWhoseFilesHaveNoSuffix` failed before. `readsParquetWithoutAUuidBelowADeniedParent` asserted the wrong run's responses, and now reads text.

## What no request tells

| Intention | Listing `table/a/b/` and `table/a/` | Any request outside `table/a/` |
|---|---|---|
| `table/a/` is a team's prefix, and `b` is plain Parquet | `part-0.parquet`, and no log | 403 |
| `table` is a converted table with two levels of directories without `=` | The same | 403 |

The same holds one level higher if the directory has kept its own `_SUCCESS`. A conversion rewrites no file, so the bytes are equal too.
Refusing these would refuse all Parquet under every prefix policy, since each denies some ancestor. [table-detection.md](../table-detection.md) lists the other rejected rules.
