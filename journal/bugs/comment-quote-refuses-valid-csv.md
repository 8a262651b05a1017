# A final backslash above a comment with a quote is refused

**Found by** an independent tester (model) of 99c7b1c1.

**Symptom.** The row `1,2,"C:\"` above `# disks of 3.5"` gives an error that asks for `--quotes`. 83cadd4 read the file.

**Cause.** Spark writes the same two lines for the one value `C:"`, a line break and `# disks of 3.5`. Reading them as a row and a comment would silently change that id.

**Not fixed,** since the bytes have both meanings. `--quotes double` selects the first. `AmbiguousInputTest.readsAFinalBackslashAboveACommentWithAQuote` is expected to fail.

**Later.** [The text rules are frozen](../frozen-text-rules.md) has the present rule and tests.
