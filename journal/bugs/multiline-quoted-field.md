# A line inside a quoted field became an edge

## Symptom

An independent tester (model), formats, found that the words `red,green,blue` in a quoted anchor text became an edge under `--max-bad-rows`.

## Cause

The line that opens the quote was skipped as one bad row, and the next lines were parsed as rows.

## Fix

`UnclosedQuote` follows the quote for up to 1 MiB, past the end of the split if necessary. If a later line closes it, the import fails and names the
first line. A quote that nothing closes is still a bad row. A field above the row limit of 1 MiB is not recognized.

## Options not taken

Reading such records needs to know whether a split starts inside quotes, which only a scan from the start of the file tells. Failing on every unclosed
quote would stop skipping a documented kind of bad row.

Following a quote without a limit would refuse valid files. `b,"c`, more than 1 MiB of edges and then `end"` are one row above the row limit, or they are
those edges and two bad rows, which `--max-bad-rows` must skip. The bytes are the same, and only the second reading is within the documented limits.
A worker also has only 2 MiB of an upload beyond its split.

## Cost

None measured.

## Test

`BadRowTest.rejectsAQuotedFieldThatSpansLines`, for every split size.
A [later fix](multiline-field-last-line.md) covers longer fields.
