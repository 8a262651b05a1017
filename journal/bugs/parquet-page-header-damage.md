# A damaged Parquet page header shifted a column

## Symptom

An independent tester (model), clients, cleared one bit of a page's value count. The job completed with an L1 error of 0.076, because the last sources
came from the next column.

## Cause

No checksum covers a page header. The reader made up the missing values from whatever followed the column, and skipped a data page that had lost its
fields.

## Fix

A page must start inside its column chunk, have the fields of its type, and have no more values than the chunk has left.

That was not enough. A sweep of every bit of 16 small PyArrow files with page checksums (edges, strings, lists and columns; plain, dictionary and
version 2 pages) still gave other rows for 48 flips, of three kinds. Each is now an error: a type in the schema that differs from the chunk's; a
length of the levels in a version 2 header that leaves bytes unread; and a column that the schema calls required, whose page starts with the levels of
an optional one. The sweep then gave none.

The smaller files of the test had a fourth kind: another encoding in the header of a page, although the footer lists only dictionary pages.
The check of required columns knows only pages without nulls. Without page checksums, a changed value is a valid file.

## Cost

None measured.

## Test

`ParquetDefectTest.readsNoOtherRowsAfterAnyBitFlip`.

To find refusals of valid files, 510 files of PyArrow, Polars, DuckDB and fastparquet were read before and after the change: 1 to 70,000 rows, both page versions,
with and without dictionaries, nulls and compression. All gave the same rows.
