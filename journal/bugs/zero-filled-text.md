# Text with zeroed bytes was read as ids

## Symptom

An independent tester (model), formats, found that a list of URLs with a zero-filled tail completed with a tenth of its edges, and an id of 100 KB of
NUL bytes.

## Cause

Only the sample of the first rows was checked for NUL. Among integers, or in a comment, the damage was a bad row that `--max-bad-rows` skipped, or was
ignored.

## Fix

`LineBuffer` checks every byte that it reads, eight at a time, so the check covers edges, points, side inputs, comments and compressed text.

## Options not taken

Zeros after the last gzip member stay an error, although `gzip` ignores them: a file whose later members were zeroed has the same bytes.

## Cost

One more pass over the bytes of text. The times are ns a row for one thread on a busy machine, each the least of 12 passes over 2 million rows in memory,
from three alternating runs. They include the other changes to the text reader, and the first run before the change was an outlier.

| Rows | Before | After |
|---|---|---|
| Two integers | 12.0, 17.6, 17.3 | 20.7, 18.5, 18.9 |
| Two URLs | 52, 94, 93 | 118, 111, 112 |

## Test

`DamagedFileTest.rejectsZeroedBytesAnywhereInText`.
