# A warm start could not read some outputs of PageRank

## Symptom

Two independent testers (models), formats and graphs, found that a warm start failed if the first id of a part started with `PAR1` or `BZh9`, or if an
id had a line break or a NUL byte. A leading U+FEFF was dropped from an id.

## Cause

Four bytes decided the format. The writer quotes line breaks, but no reader accepted a field that spans lines.

## Fix

Detection also looks at the bytes after the magic number, for every input. `ResultTableReader` reads the tables of a job. Its splits start after a
tab, a number and a line break, and not after any line break. The writer also quotes ids that have a NUL byte or start with U+FEFF, so an unquoted NUL
byte is damage, as is a last row without a line break.

One case remains an error: an id that itself contains a tab, a number and a line break, if a split starts in that id before the tab. The reader of the
earlier split sees that, and names `--output-format parquet`.

## Options not taken

Escaping line breaks would change the format for pandas and Spark. One reader for each file would need all blocks of an uploaded file on one worker.

## Cost

A row of ranks takes 195 to 214 ns to read on one thread, against 131 to 142 ns, in three alternating runs on a busy machine.
The output has quotes around two more kinds of id. An earlier output with an unquoted NUL byte is refused.

## Test

`ResultRoundTripTest`, with a [later fix](result-id-ends-like-a-row.md) for the remaining case;
`MisreadTextTest.readsTextThatStartsLikeAMagicNumber`.
