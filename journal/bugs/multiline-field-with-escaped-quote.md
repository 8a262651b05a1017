# A line inside a field of Spark's CSV became an edge

**Found by** an independent tester (model), inputs, on the fix of [multiline-quoted-field.md](multiline-quoted-field.md).

**Symptom.** Under `--max-bad-rows`, the second line of `"our \"best\" page` / `Home,About,Contact` / `and more"` gave the vertices `Home` and `About`.

**Cause.** Without `--quotes backslash`, `\"` ends the field. The row was bad for another reason than an unclosed quote, so the quote was not followed.

**Fix.** From the first backslash inside quotes, `Fields` also scans the line with backslashes as escapes. If it then ends inside a field, and the row is skipped for any reason, `UnclosedQuote` follows it. Following every row with text after a quote was rejected: a later `5"` would then fail a file that only has a bad row.

**Cost.** A second scan of lines with a quoted backslash. Speed was not measured.

**Test.** Four more cases of `BadRowTest.rejectsAQuotedFieldThatSpansLines`.

**What remains.** `b,c,"5\"` / `red,green,blue` / `end"` is one row from Spark. It is also two valid rows of standard CSV, the first with a final backslash as in `"C:\"`, and one bad row. It is read as the latter, and only under `--max-bad-rows` unless the last line is a valid row too. A [later fix](multiline-field-last-line.md) refuses it.
