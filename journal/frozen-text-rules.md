# The text rules are frozen

**Problem.** At 9d369297, 16 of the README's known issues were inputs with two meanings and the same bytes, and each fix had been one more guess with its own wrong case.
Seven were wrong answers with exit code 0. The other nine had tests that asserted the meaning which the reader does not choose, so no change could ever close them.

**Decision.** Where one meaning is ordinary, apply a documented rule. Where both are rare, refuse and name the cause and the remedy. Add no further rule that chooses a meaning.

| Option | Why not |
|---|---|
| Mandatory `--header` and `--columns` | It refuses every ordinary file until the user restates what the file shows. |
| More evidence for each case | The bytes are equal, so there is none. See [identical-bytes-two-meanings.md](identical-bytes-two-meanings.md). |
| Refuse every file with two meanings | `0<TAB>1` starts most sorted edge lists, and integer coordinates are common. |

## The refusals

Each test failed before its fix. A slash ends a line.

| Input | Earlier result | Valid input that now needs a remedy | Test |
|---|---|---|---|
| Parquet with UUID names, below a parent that S3 denies | A Delta table's deleted rows | Such files without `_SUCCESS`, a manifest or `--file-count` | `S3ListingTest.refusesATableWhoseLogTheCredentialsHide` |
| Two links to one file elsewhere | Read twice | A cache with two equal shards, without a manifest | `ListingCompletenessTest.refusesTwoLinksToAnUnlistedFileWithAThirdName` |
| `--header true`, and the vertices `ann / bob` | `ann` lost | An ambiguous side file that relied on the main option | `AmbiguousInputTest.doesNotApplyTheHeaderOptionOfTheEdgesToAVertexList` |
| `x / 0.5 / / 1.5` | Shifted labels | Blank lines among points of one column | `MissingPointTest.rejectsABlankLineAboveAPointWithOneColumn` |
| `# of links,,` among points | Shifted labels | A padded comment below the first row, beside text ids | `MissingPointTest.rejectsAPaddedCommentAboveAPoint` |
| `# parent child / # note / 5<TAB>6`, `--header true` | First edge lost | A header with numbers below prose of as many words | `AmbiguousInputTest.rejectsAStatedHeaderOfNumbersBelowUnfamiliarCommentedNames` |
| A quoted field above 1 MiB | Its lines as rows | A stray quote that a distant id such as `5"` closes | `BadRowTest.rejectsAQuotedFieldWhoseValidLinesExceedTheRowLimit` |
| `# dst src / A B / 5<TAB>6` | Every edge reversed | The header `a b` beside a comment that reorders | `DroppedRowTest.rejectsATitleThatWouldHideAReversedCommentHeader` |
| A title above `% dst,src`, with `--max-bad-rows` or string ids | Every edge reversed | The same | `DroppedRowTest.rejectsATitleAboveAReversedHeaderWithAPercentSign` |
| A title above `dst,src`, with `--max-bad-rows`; concatenated files with another order | Edges reversed, or coordinates exchanged | A bad row or later comment that reads like such a header | `SkippedHeaderTest` |

The last row is a new find. 361 generated variants of eight samples showed no silent misread apart from a row of totals, which is a documented rule.
With `--max-bad-rows 5`, the variant with a title did: the title was the header, and the real header was a bad row. So run variants with that option too.

## Corrections of the design

- **All distances of `QuoteSummary` are gone,** not only that of bad rows. Keeping the 1 MiB limit for a valid row that `\"` leaves open would have kept both byte counts, and a wrong answer for a longer field of Spark. `--quotes double` resolves that case. A summary now has three numbers instead of five.
- **A padded comment counts only if the first column holds text,** and only with one non-empty field. "Any comment with a row's column count" would refuse `# note` among points of one column, and the repeated header of concatenated NumPy files.
- **One number in the first row suffices** to refuse `--header true`, as it does for the last comment. "Only numbers" would still lose the row `ann<TAB>6`.
- **The hidden log is checked only by listings that read rows.** A run key lists the input without its options, and would have ignored `--file-count`.
- **`stagger manifest` refuses two links to one file.** Otherwise it would certify the duplicate. A cache needs a manifest from its owner.

## Wrong guesses

- The first version also refused `--header true` for a first row `0,1` below prose. An existing test showed that this is the documented remedy for pandas' header, so the option decides there.
- A title such as `Target Report` seemed able to reverse edges. `ColumnOrder` already refused it.

## What has no fix

- A converted Delta table gives the responses of plain Parquet if its log is hidden. [Most such inputs](bugs/s3-hidden-table-log.md) are now refused.
- With `--header true`, `# parent child / # note / 0<TAB>1` loses the edge, and `# my graph / 0,1` keeps the header as one. Each has the bytes of the other's valid file. `--header false` and `--column-names` are unambiguous.
- [File formats](../docs/formats.md#files-with-two-meanings) has the nine documented rules, which `AmbiguousInputTest`, `DamagedFileTest` and `InputRowsTest` now assert.

## Cost

`FormatBenchmark`, three alternating runs on four cores of a shared machine, in ns of CPU time for each row. The timer's step is 3.3 ns for the edges.
The later version includes the shared id rules. Only the LF of a CRLF among points of one column has new work: one comparison with the byte before it.

| Input | 9d369297 | After |
|---|---|---|
| 3M integer edges | 20, 23, 20 | 23, 23, 23 |
| 3M string edges, CRLF | 103, 103, 117 | 100, 107, 120 |
| 600k points of 16 columns, CRLF | 983, 850, 817 | 883, 817, 817 |
| 6M points of one column, CRLF | 77, 75, 73 | 78, 78, 77 |

## The rules in full

| Input | Option that resolves it |
|---|---|
| Files with different column names; names such as `cited,citing`; a header above three integer columns that names neither the ids nor the weight; a partition directory such as `src=7` | `--columns` |
| Columns selected by position, although only some files start with a row index; text without a header beside Parquet with a pandas index | `--column-names` |
| `id value` rows with two integer columns, or a floating-point column first, whose names show no order | `--file-option FILE.columns` |
| Missing values (`NULL`, `NA`, `\N`), literals, column names, rounded numbers (`1.23457E+17`) or invalid UTF-8 as ids, except in a binary column of Parquet | `--ids string` |
| Lists as targets: a quarter of the first rows have an element that is a source, or only elements that differ from a source in their numbers | `--target-separator`, `--ids string` |
| Files of points whose order by name and by number differ, apart from words of equal length such as hashes | `--file-order` |
| Two spellings of integers, such as `007`, `7.0` and `7`, also between the edges and `--vertices` | `--ids` |
| Beside coordinates: a row counter, a name like `id` or `label`, integers among floats, or integers with a much wider range; any column beside a list | `--columns`, `--id-column` |
| An integer that float32 cannot hold, or a value that it changes by more than both 1 and the narrowest coordinate's spread | `--allow-rounding` |
| Two punctuation characters that both split all rows | `--delimiter` |
| With tabs or spaces, quotes around only some ids | `--quotes` |
| A Matrix Market vertex without edges | `--vertices`, with all ids or an empty file |

These are refused, and the message names the cause:

| File | Remedy |
|---|---|
| A first row that could be a header, as in `ann,bob` above `eve,joe`, or `0,1` with a comma, which pandas writes for unnamed columns | Pass `--header`, or `--file-option FILE.header` for another file of the job. |
| A split Matrix Market file in which only a later part has an id above the declared order, like a truncated one beside another edge list | Correct the order, or concatenate the parts. |
| A quoted id that ends in a backslash, above a row or comment with an unpaired quote | Pass `--quotes double`. |

Text is UTF-8, with or without a byte order mark. Lines end in LF, CRLF or CR. Blank lines and comment lines are skipped.
So is a row of empty fields, such as `,,,`, unless points without `--id-column` follow it: it would shift their labels, so it is an error.
That also applies to a blank line among points of one column, and without `--comments` to a padded comment that could be a row with only a text id, such as `# of links,,`.

A file of Matrix Market, KONECT, SNAP or word2vec must have the rows that it declares. For a sample, correct the count, or pass `--comments true` for KONECT and SNAP.

These files inherit `--ids`, `--quotes`, `--comments` and `--trim`, and in case of doubt `--delimiter`, but never `--header`.
The parts in an earlier output directory keep their own quotes. If `--quotes` differs, a row that is quoted like theirs, such as `"a""b"<TAB>0.3`, is an error in any other file:
pass `--file-option FILE.quotes=double` for a copy of a table, or else the value of `--quotes`.

The most frequent number of columns or length of a list among the first rows is the valid one.

A damaged file or an ambiguous row is never skipped. That includes a NUL byte in text, an open quote that any later line closes,
a header that states another column order, and an incomplete last row without a line break.

A quote that one line leaves open and a later line closes, at any distance, is an error in the following cases.
Each split reports a `QuoteSummary`, and the import matches those of a file before it commits.

| Evidence of one field | With `--quotes double` |
|---|---|
| The first line is a bad row | An error |
| The first line is a valid row that `\"` as an escape leaves open, and either the last line is a bad row or no valid row of the file has an unmatched closing quote | Separate rows |
