# Removing one vertex failed a warm start

## Symptom

An independent tester (model), graphs, found that a warm start failed after the removal of `0804429575`, the only id that had made the ids of the
earlier graph strings.

## Cause

The warm start is parsed with the id type of the new graph, and an id of another type was an error.

## Fix

In a warm start, the readers of text and Parquet skip an id that is no integer if the ids of the graph are, and both the import and the join count it
in `warm-start.unmatchedCount`.

## Cost

None measured.

## Test

`InputRowsTest.countsTheStringIdsOfAWarmStartForAGraphOfIntegersAsUnmatched`; `ParquetDefectTest.skipsTheStringIdsOfAWarmStartForAGraphOfIntegers`.
