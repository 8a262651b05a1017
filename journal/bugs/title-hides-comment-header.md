# A title hid the column order of a comment

**Found by** a developer (model), with generated variants of sample files.

**Symptom.** `# Columns: dst, src`, then the line `Simigo report`, then tab-separated integers: PageRank completed with every edge reversed.

**Cause.** Blanks split the title and the rows into two fields each, so the title was a header. A header took precedence over all comments, and its unfamiliar names were read by position.
The padding and the blank row of the first report played no part. A title above the comment had the same effect.

**Fix.** It is an error if a comment above the second row would reorder the columns, and the header has neither that comment's names nor familiar ones.
The comment must have familiar names or a label such as `Columns:`, so prose such as `# Target graph` refuses nothing. Skipping the line would be a guess: a title has the form of the header `page link`.

**Cost.** A real header of unfamiliar names beside such a comment needs `--columns`.

**Test.** All seven cases of `DroppedRowTest.rejectsATitleThatWouldHideAReversedCommentHeader` failed before. `readsAHeaderThatHidesNoColumnOrder` has files that stay valid.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
