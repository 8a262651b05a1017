# A CSV row of missing values shifted every later label

**Found by** an independent tester (model), clients.

**Symptom.** pandas writes a missing point as `,,,`. k-means gave 19,999 labels for 20,000 rows, with exit code 0.

**Cause.** A line of empty fields counted as blank, for the sake of spreadsheets, which append such lines.

**Fix.** Without an id column, no point may follow such a row. A decoder checks its own split. `EmptyRows` compares the first empty row with the last split that has points, across all files and workers.

| Rejected option | Why |
|---|---|
| Refuse every such row | It refuses a spreadsheet's export whose labels are all right. |
| Allow them at the end of each file | The end of one shard shifts the next shard's labels. |

**Failed attempt.** The first version counted delimiters. A tester (model) of the fix lost `[]` among JSON lists, and the blanks that `to_csv(sep=" ")` writes.
Both now count, the second only with exactly one blank between each two columns.
A further tester (model) lost a shard of only such lines, which had no column count; it now has the schema's.

**Cost.** Four numbers in each worker's report. An empty spreadsheet row between points now needs deleting or an id column.

**Open.** With one column, a writer that does not quote the missing value gives a blank line, which the manual promises to skip: `x\n0.5\n\n1.5\n` has both meanings.
`AmbiguousInputTest.keepsTheRowOfAMissingPointThatLooksLikeABlankLine` is expected to fail.

**Tests.** `DroppedRowTest.rejectsAnEmptyRowThatWouldShiftLabels` and `PointImportStageTest.rejectsAnEmptyRowAtTheEndOfAnEarlierFile` failed before.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
