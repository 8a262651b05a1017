# A row counter in an array became a coordinate

## Symptom

An earlier batch of model-written files showed it: a `.npy` file whose first column numbers the rows was clustered by that number.

## Cause

Text and Parquet reject such a column, but arrays had no check, because no option could have resolved the error.

## Fix

A first or last column whose first 8 to 32 values are consecutive integers, unlike those of its neighbor, is an error in `.npy` and `.fvecs` too.
`--columns` now applies to both formats, and either omits the column or confirms it. Other ids in an array stay [indistinguishable from
coordinates](../identical-bytes-two-meanings.md).

## Cost

An array that has such a coordinate on purpose needs `--columns`. The first split of a float32 file reads 32 more rows.

## Test

`ArrayColumnsTest`.
