# Five kinds of valid text were refused

- **Found by:** independent testers (model) and a developer (model).
- **Tests:** Each failed before.

| Refused | Cause | Rule | Test |
|---|---|---|---|
| A shard with over 128 KiB of `()` before its first tuple | Those rows counted toward the sample. | Before the first tuple they do not, like blank lines. | `DroppedRowTest.readsATupleAfterMoreEmptyOnesThanTheSampleHolds` |
| `# src -> dst` beside `# src dst weight`, with `--columns src,dst` | The arrow counted as a column's name. | A comment with an arrow is no header if another comment has the selected names. | `AmbiguousInputTest.readsACommentedHeaderBesideProseWithItsNames` |
| A `.csv` file of one column that quotes only `"Paris, Texas"` | One column shows no delimiter, so the quotes looked unnecessary. | The suffix states the delimiter. | `AmbiguousInputTest.readsAOneColumnCsvThatQuotesOnlyAnIdWithAComma` |
| Edges with tabs or commas, in sections `# part1` and `# part2` | The check for LGL ignored the delimiter. | LGL has spaces. Its readers accept tabs, so those count if the source also has its targets' type. | `SyntaxInIdsTest.sectionsOfEdgesWithoutSpacesAreNoLgl` |
| JSON Lines whose sampled rows all omit a needed key, as Spark writes nulls | The columns were the sample's keys. | The search continues for 4 MiB. Such a file defines the schema last, and takes the key from it. | `JsonLinesTest.aKeyThatAllSampledRowsOmitIsNull` |

**Not chosen.** Treating every absent key of `--columns` as null would drop all edges of a shard that spells it `link`. So a shard takes the schema's keys only if it has no other; `aMisspelledKeyIsNoOmittedOne` covers that.

**Cost.** Each split of such a JSON shard parses up to 4 MiB once more. An uploaded, uncompressed shard that starts with over 8 MiB of `()` is an error, like one with as many blank lines.

## Still refused, because the bytes have two meanings

| File | Other meaning | Remedy in the error |
|---|---|---|
| `# part1 / 1 5 / # part2 / 1 2` with spaces | LGL: the users `part1` and `part2` rate item 1 | `--comments true` |
| `# src to dst` above `# src dst weight` | A second header with the column `to` | Remove a comment |
| A first row `ann,bob` | A header | `--header` |
| A quoted id that ends in a backslash, above an unpaired quote | Spark's escape in a field with a line break | `--quotes double` |
| A split Matrix Market file with a large id in a later part | A [truncated one](truncated-matrix-beside-foreign-ids.md) beside another edge list | Correct the order |
| gzip with zero padding | [Zeroed later members](zero-filled-text.md) | |

## Variants

152 generated variants of a CSV file, a weighted TSV file, an adjacency list and JSON Lines showed no new misread. The results differed only for other spellings of an id, which are other vertices, and for one word on a line of an adjacency list.
