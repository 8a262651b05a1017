# The last line of a quoted field was skipped as a bad row

**Found by** developers (models), as the gaps of [multiline-quoted-field.md](multiline-quoted-field.md) and [multiline-field-with-escaped-quote.md](multiline-field-with-escaped-quote.md).

**Symptom.** Under `--max-bad-rows`, the lines of a quoted field became rows if it exceeded 1 MiB, or if its first line ended with its only `\"`.

**Cause.** Only a skipped first line was evidence of such a field. Both earlier attempts searched forwards from it, and had to stop early, or any id like `5"` would have failed a file with one stray quote.

**Fix.** A skipped last line is evidence too. `UnclosedQuote` refuses a bad row that closes an open quote, at any distance. If the split has no earlier quote, it reads the preceding ones backwards.
Two stray quotes in two bad rows have the same bytes, so the error names `--quotes double`, which skips both as before. `skipsTwoStrayQuotesThatAreMoreThanOneRowLimitApart` now passes that option.

**Cost.** Such a file needs the option. Under `--max-bad-rows`, lines are scanned twice up to a split's first quote, and one bad row that ends in a quote makes a thread read the file back to the previous quote. Speed was not measured.

**Test.** `BadRowTest.rejectsAQuotedFieldThatSpansLinesAndExceedsTheRowLimit`, `rejectsAQuotedFieldThatSpansLinesAfterItsOnlyEscapedQuote` and `UploadedQuotesTest.rejectsAQuotedFieldThatSpansSeveralSplits` failed before.

**What remained** until a [later fix](quotes-matched-across-splits.md). Either kind of field was still read as rows in these cases.

- Its last line is a valid row too. `BadRowTest.rejectsAQuotedFieldThatSpansLinesAndEndsInAValidRow` was expected to fail, and `followsNeitherAClosedFieldWithEscapedQuotesNorAValidRow` has the same two lines as valid rows.
- It exceeds 8 MiB in an uncompressed upload. A reader cannot fetch a block, and fetching all earlier ones for each split would be quadratic. `UploadedQuotesTest.rejectsAQuotedFieldThatStartsBeforeTheFetchedBlocks` was expected to fail. Merging each split's quote state at the root was not tried.
- The job has `--quotes double`.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
