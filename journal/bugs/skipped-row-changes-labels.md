# A skipped row changed the type of the ids

## Symptom

An independent tester (model), graphs, found that the skipped Parquet row `(2^64-1, null)` turned every `wcc` label into an internal index.

## Cause

`EdgeBatch` recorded the sign of an id before the row proved bad. The search for the same mistake found more: the skipped text row `007,` made all ids
strings, and an ambiguous id or a distorted coordinate in a skipped row failed the job.

## Fix

Signs count only in `completeRow`. With bad rows allowed, the types of text come from rows that have all their values. Errors about ambiguous or
distorted values wait until the row is known to be kept.

## Cost

None measured.

## Test

`ParquetDefectTest.takesNoSignFromASkippedRow`; `BadRowTest.takesNoIdTypeOrSignFromASkippedRow` and `ignoresADistortedValueInASkippedRow`.
