# A line `""` and a shard with only `()` shifted the labels

**Found by** an independent tester (model) of [the earlier fix](empty-row-shifts-labels.md), as a lead.

| Symptom | Cause | Fix |
|---|---|---|
| `""` or `,,` between points of four columns was skipped. | An empty row needed all of a row's fields. | Only a line of blanks does, since it may be a blank line. |
| A shard with only `()` or `-` was skipped, and so was the first id `.` of a vertex list. | The pattern of usual column names matched punctuation, which separates its words, so the line was a header. | A usual name has a word. |
| A shard with only `,,,` was refused as malformed, even beside edges or after the last point. | It had no delimiter of its own. | A file of only empty rows takes the schema's delimiter. |

**Wrong guess.** `()` seemed to pass as an empty tuple. Two such lines were refused, which pointed to the header.

**Cost.** A short row of empty fields between points without `--id-column` must be deleted, as the manual already said.

**Open.** `title,x,y / a,0.5,1.5 / # of links,, / b,2.5,3.5` has a point named `# of links` without values, or a comment that a spreadsheet has padded to three columns.
It is read as a comment, since a refusal would hit every commented CSV that a spreadsheet has saved. `--comments false` reports the row.
`AmbiguousInputTest.keepsTheRowOfAMissingPointThatLooksLikeAPaddedComment` is expected to fail.

**Tests.** `DroppedRowTest.rejectsAnEmptyRowThatWouldShiftLabels`, `doesNotSkipPunctuationAsAHeader` and `treatsAShardOfEmptyRowsLikeEmptyRowsOfOneFile` failed before.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
