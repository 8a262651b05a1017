# The search for a field's other quote had four gaps

**Found by** developers (models), as the remainder of [multiline-field-last-line.md](multiline-field-last-line.md).

**Symptom.** The lines of a quoted field became rows in these cases.

1. The field exceeded 8 MiB in an upload.
2. It exceeded 1 MiB, and its last line was a valid row.
3. It exceeded 1 MiB, and the job had `--quotes double`.
4. Spark wrote `d,e,"C:\"` / `e,a,6"`. Both lines are valid rows, so this needed no `--max-bad-rows`.

A stray quote before the valid field `",x"` was refused, since that field's first quote seemed to close it.

**Cause.** Each reader searched beyond its split, forwards from a skipped first line and backwards from a skipped last one. Both searches needed a size limit, and neither knew which lines the other readers skipped.

**Fix.** No reader leaves its split. It reduces its lines to a `QuoteSummary`, whose `append` is associative, and `SplitQuotes` appends the summaries of each file before the import commits. The verdict depends on neither the splits nor the storage. Both searches are deleted, and the verdict has new evidence.

- Only valid rows suggest that two quotes are unrelated, so bad rows do not count towards the 1 MiB. An embedded document of any size is refused unless 1 MiB of it reads as rows, blank lines or comments.
- Case 4 is well-formed for Spark, but a writer of standard CSV would have quoted `6"`. It needs `--quotes`, unless another valid row has a closing quote that nothing opens, which Spark does not write.
- A line closes a field only if it is not well-formed CSV by itself, so well-formed rows are never refused.

**Rejected.** Refusing every pair of quotes at any distance is simpler, but refuses one stray quote in a large file with an id such as `5"` (`skipsAStrayQuoteThatADistantValidRowWouldClose`).

**Cost.** If the quotes are in different splits, the error comes after the whole input is read, and has a byte offset in place of a line number. Four tests now accept either if the file has several splits. A split with a quote or a bad row adds 56 bytes to the import's summaries, unless it is a whole file. A file that means case 4 as two rows needs `--quotes double`.

Every line outside the fast path for integer pairs is searched for quotes. `FormatBenchmark` on pairs of URLs, alternately on a busy machine, in ns a row:

| Ids | Before | After |
|---|---|---|
| Unquoted | 79, 85, 105 | 104, 129, 104 |
| Quoted | 155, 145, 183 | 215, 168, 165 |

**Test.** These failed before: `UploadedQuotesTest.rejectsAQuotedFieldThatStartsBeforeTheFetchedBlocks`; `BadRowTest.rejectsAQuotedFieldThatSpansLinesAndEndsInAValidRow`, `rejectsAQuotedFieldWhoseSkippedLinesExceedTheRowLimit`, `requiresTheQuotingIfValidRowsAreOneRowOfSpark` and `skipsAStrayQuoteBeforeAQuotedFieldThatStartsWithTheDelimiter`.

**What remains.** `b,"c` / more than 1 MiB of valid rows / `a,5"` is one row, or one stray quote and valid rows. The bytes are equal, and only the second reading is within the row limit. `--quotes double` selects that reading if the last line is a bad row too. `BadRowTest.rejectsAQuotedFieldWhoseValidLinesExceedTheRowLimit` is expected to fail.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
