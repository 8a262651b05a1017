# Sparse vectors skipped the checks of dense ones

## Symptom

An independent tester (model), inputs, found that float32 merged millisecond timestamps in sparse Spark vectors without an error. The tester also
suspected, rightly, that unequal numbers of indices and values shift the values of later rows.

## Cause

The sparse path cast its values without `RoundingCheck`, and advanced both lists by the length of one.

## Fix

Both paths call `ParquetColumn.checkRounding`. Each list is consumed to its own end. Unequal lengths, and an index that repeats or is outside the
size, make a bad row.

## Cost

None measured.

## Test

`ParquetDefectTest.rejectsASparseCoordinateThatFloat32Distorts` and `skipsAMalformedSparseVectorAsOneRow`.
