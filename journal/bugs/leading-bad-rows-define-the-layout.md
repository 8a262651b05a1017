# Leading bad rows made the valid rows bad

## Symptom

An independent tester (model), formats, found that a Parquet shard that starts with 20 null vectors lost its 980 valid rows under `--max-bad-rows
1000`. The same tester suspected that an all-null shard is a type error, and that text is refused if its unselected last column starts empty. Both
were true.

## Cause

Each split took the length of a vector from its own first 32 rows, where a null counted as length 1. Text took its number of columns from the first 32
rows of the file.

## Fix

The length is the most frequent one among the lists that are not null, from the start of the file. The sample ends when a length has more rows than
`--max-bad-rows`, since those cannot all be bad, or after 2^22 values. With bad rows allowed, text takes its columns from 128 KiB. Rows may fill an
empty last column that `--columns` omits. A column with the type of nulls holds bad rows, and does not define the schema.

Files whose lengths differ remain an error. If most of the sample of a single file is bad, those rows still define the layout: nothing else in the
file says which length was meant.

## Options not taken

Preferring the width of the first file would skip a whole later file of another width, if one bad row there had the first width.

## Cost

With `--max-bad-rows`, each split parses the larger sample. Not measured.

## Test

`ParquetDefectTest.takesNoVectorLengthFromTheFirstRowsOfAFileOrRowGroup` and `skipsAShardWhoseColumnHasTheTypeOfNulls`;
`BadRowTest.takesNoColumnCountFromLeadingBadRows` and `readsRowsThatFillAnUnselectedLastColumn`.
