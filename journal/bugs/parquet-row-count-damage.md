# A damaged row count shortened a Parquet file

## Symptom

An independent tester (model), clients, cleared one bit of a row group's count in the footer, and the job completed on 67,232 of 100,000 edges.
Another bit emptied the list of row groups.

## Cause

The reader stopped at the stated count, and ignored the values that were left. No checksum covers a footer.

## Fix

A row group must end where its columns do, and the groups must have the rows that the file states. A file that states fewer is still read, since all
its rows are.

## Cost

None measured.

## Test

`ParquetDefectTest.rejectsARowGroupWithMoreValuesThanRows` and `readsNoOtherRowsAfterAnyBitFlip`.
