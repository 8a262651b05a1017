# The index column of one file was read as the source

## Symptom

An independent tester (model), formats, found that `--columns 1,2` read row numbers as sources when the first file had no header and a later one had
`,src,dst`.

## Cause

A file of another width was resolved on its own, and nothing compared the two layouts.

## Fix

`IndexColumns` rejects a selection by position if only one of the two files starts with a row index, named or counted, and the other is too narrow to
have one or names its first column. The message names `--column-names`. Files of different widths without an index are read as before.

The same tester suspected that `--id-column id` rejects a later `ID`. It did; names in options now match in any letter case.

## Cost

None measured.

## Test

`MisreadTextTest.rejectsPositionsThatAnIndexShiftsInOneFile` and `matchesTheIdColumnInAnyLetterCase`.
