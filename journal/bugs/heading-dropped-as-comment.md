# A CSV row that started with `# ` was dropped

**Found by** an independent tester (model), clients.

**Symptom.** The row `# Introduction,0.1,20.3` vanished with exit code 0. Later labels shifted, and PageRank lost the edge.

**Cause.** Only the first field decided whether a comment might be a row, and a blank after `#` ruled that out.

**Fix.** The other fields count too, unless blanks delimit them. A line with the table's columns is ambiguous if a numeric column has a number.
Without such a number, it is ambiguous unless it is one of the file's leading comments or has the column names. The error asks for `--comments`.
The same tester read that a first row with `% ` passes as KONECT's preamble. `LayoutChecks` now refuses it if it has a row's columns and a number.

**Failed attempt.** The first version always required the number if the table had a numeric column. A tester (model) of the fix lost `# of links,a,`, whose number is missing.
Another lost the word vector `% 0.12 0.34`, since the preamble check skipped blank-delimited files; `rejectsAPreambleLineThatEqualsAWordVector` failed before.
A third lost the vector of the token `##`; `rejectsACommentThatEqualsAWordVector` failed before.

**Cost.** A comment between string edges that has exactly one comma now needs `--comments true`.

**Open.** Above the first row, `# of links,a` equals the header that NumPy's `savetxt` writes. A file's only row has no columns to compare with. In a vertex list, every comment has a row's form. Below integer ids, `#17,1,2` equals a row that was commented out.
`AmbiguousInputTest.keepsAFirstEdgeThatLooksLikeAComment` is expected to fail.

**Tests.** `DroppedRowTest.rejectsACommentThatHasAPointsColumns`, `rejectsACommentThatHasAnEdgesColumns` and `rejectsAPreambleLineThatHasAPointsColumns` failed before.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
