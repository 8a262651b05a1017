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

- A Delta table that was converted from files without a UUID gives the responses of plain Parquet, if its log is hidden.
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
