# The preamble `% 200` was refused above string edges

**Found by** an independent tester (model) of the fixes, as a lead. 83cadd4 reads the file.

**Symptom.** `% 200 / ann bob / ...` gave "'%' may start a comment or a row".

**Cause.** The check for the word vector `% 0.12 0.34` looked for numbers in the line, but not in the rows below.

**Fix.** With blanks as the delimiter, some sampled row must have numbers in those columns too.

**Cost.** A first edge from `%` to `200`, among targets that are all words, is a comment again, as in 83cadd4. It has the same bytes, and belongs to the known issue of `AmbiguousInputTest.keepsAFirstEdgeThatLooksLikeAComment`.

**Test.** `DroppedRowTest.skipsAPreambleWithANumberWhereTheRowsHaveWords` failed before.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
