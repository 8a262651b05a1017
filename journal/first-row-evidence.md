# Evidence for a header, and text that only looks like an id

## Problem

At 1f13bf8, independent tests still had silent misreads: `fig ` merged with `fig`; the headers `2019<TAB>2020`, `word,synonym` above a graph that has
those words, and `0<TAB>1` above ids that include 0 became edges; after a header in a comment, later files could have any names.
[input-schema.md](input-schema.md) and [numbered-header.md](numbered-header.md) have the earlier rules.

## Options for the first row

| Option | Outcome |
|---|---|
| After the import, refuse a first row whose ids have degree 1 | Not built. It misses every header whose names are also ids, which was two of the three cases. It fails only after a whole import. |
| Refuse every first row of plain words | Not built. It closes that kind, but refuses `a b / b c / c a`. |
| Refuse a first row whose ids do not recur in the sample | With hashed ids and shuffled lines, that is nearly every shard. |
| **Refuse a first row that is the only one with some property** | Chosen, in 2cdc4e7. |

If rows are exchangeable, the first alone has a given property with a probability of at most 1/n, whatever the distribution of ids. So one test covers
the rarest ids, the shortest ids, years, integers above fractions and ascending values. In a shuffled shard most rows are isolated, so the first does not stand out.

Two consequences shaped the rule. With 800 shards, 1/n is no longer small, so numbers are tested only in the schema's file; other files are compared with its first row.
And below 16 rows nothing is significant, so a tiny file is data.

`0 1` has a reason to be first only in a list that is sorted or numbered by first appearance. Above shuffled rows it is now ambiguous even if 0 recurs.

The cost is the share of valid random graphs without a header that need `--header false`, over 1,000 graphs each, at 7b2f1b3:

| Vertices, edges, files | Shuffled integers | Sorted integers | Words |
|---|---|---|---|
| 5, 6, 1 | 0%, as before | 0.1%, as before | 3.6%, as before |
| 10, 20, 1 | 0% to 2.3% | 0% to 0.3% | 0.1% to 4.2% |
| 20, 60, 1 | 0% to 0.6% | 0% to 0.1% | 0% to 1.6% |
| 3,000, 5,000, 1 | 0%, as before | 0%, as before | 0.1% to 6.4% |
| 100, 1,000, 16 | 0% to 0.3% | 0% to 0.3% | 74% to 78% |

The last figure was 98% while every file had to pass the test. It stays high because a short shard of plain words often has a first row that does not recur.
All five shapes of the generator are read without options, in 1 and in 800 parts.

## Blanks

Keeping blanks, as RFC 4180 and pandas do, splits every id of `a, b`. Dropping them merges ids. They are now dropped only if every id of a column has the same ones;
otherwise `--trim` decides.

| Rows of two URLs, one thread, least time of 3 to 6 runs on a busy machine | ns a row | 1f13bf8 in the same runs |
|---|---|---|
| Separate passes over each id for blanks and for non-ASCII bytes | 168 | 114 |
| Flags that the field splitter sets (31bb989) | 100 | 79 |
| Also a length test before the search for a stray header (31bb989) | 93 | 79 |

The loop for integer pairs is unchanged. Opening the first 17 splits in a new JVM without an AOT cache takes about 15 ms more.

## Two batches of new files

Both are model-written imitations of pandas, Spark, Excel, R, Hive and SQL clients. Their author had read the code and aimed at its gaps, so the rates say nothing about typical files.

| Batch | Files | Misread when written | Misread at 31bb989 | Right | Refused |
|---|---|---|---|---|---|
| First, at 2cdc4e7 | 66 | 49 | 4 | 16 | 46 |
| Second, after the fixes for the first | 56 | 22 | 6 | 11 | 39 |

The guess that headers were the main problem was wrong. Most misreads had one of two causes:

- **Any text is a valid string id.** An integer parser rejects a list, `#N/A`, a stray header or a file of checksums for free. Each now needs `--ids string`.
- **Any integer is a valid id, weight or coordinate.** A row counter, a label, a line of counts or the column beside a partition key took the place of another.

These still differ from what their writer meant. Each is a valid file of another meaning, and no evidence for a refusal was found that would spare ordinary files:

| File | Read as |
|---|---|
| pandas' `0` above the vertices 1, 2, 3 | The vertex 0 |
| Three arbitrary numbers as the names of coordinates of the same type (2 files); a `Total` row with an id | A point |
| `b # note` in CSV, one id `1.23457E+17`, or one teleport id `12.0` among string ids | That text |
| A `.npy` file with a row counter | A coordinate |
| `--header` that is right for the edges and wrong for an ambiguous vertex list (2 files) | As the option states |

One older file remains too: with `--header false`, the header `citing,cited` in one of 300 shards of two rows is an edge. A shard of 16 rows or more gives the evidence.

## A third batch

30 more model-written inputs, of 1,500 to 3,000 rows, were made from the user's guide alone, with pandas, pyarrow and NumPy. Their results were computed in Python before any run.
12 were right, 15 were refused and 3 were misread with exit code 0. In 8 refusals an option gave the right result; the other 7 need a change to the files.

| Input | Cause | Change |
|---|---|---|
| ZIP codes as `00501` in two shards and `501` in a third | String ids accept any text. Only the opposite order of the shards was refused. | The schema has the padded length, and a shorter number is an error. Refusing all leading zeros would also refuse consistent files. |
| One committed part beside `.hive-staging*` | Only `_temporary` was known. A `._COPYING_` file was refused only because its last line was cut. | More names of staging directories and of partial copies |
| A 6-digit `sku` beside integer features | It is a valid table of integers. | An integer column with over 100 times the spread of every other is ambiguous. That also refuses an income beside an age, which would decide every distance alone too. |

Following the advice of the refusals found more. `--ids string` merged Excel's `4.00078E+12`, so that error no longer suggests it. In a word2vec file, `--header true` failed, and the word `#` was dropped as a comment.

A wrong guess: 3 k-means cases with well-separated clusters ended in a local optimum, which suggested a defect in seeding. All had seed 0 and 1,500 rows, and so shared one acceptance
draw of 0.00015. Seeds 1 to 9 gave the optimum on the case that was tried.

## A fourth batch

Of 30 more model-written inputs, 5 were misread with exit code 0, and 3 more after following the advice of an error. Now 12 are right and 18 are refused.

| Input | Cause | Change |
|---|---|---|
| Unpadded ZIP codes, or unsigned hashes beside signed edges, in `--teleport` | An id that is not in the graph was dropped. | It is an error. A comparison of id schemas was the alternative, but a stored dataset has none, and it would miss letter case, `12.0` and rounded digits. |
| An int64 `--vertices` beside padded strings, both in Parquet | Only text had the padding check. | The minimum and maximum in the footer show the padding, with no further read. |
| rsync's `.part-3.csv.Xk3f9Q`; Databricks' `_started_N` | The list of unfinished names was incomplete, for the second time. | The list is inverted: hidden data is refused unless its name is known metadata, so an omission now costs a refusal. |
| The advised `vertices.columns=1` selected pandas' index | The example was a guess. | Only names supply an example for a graph input. Detecting a row counter would miss the index of a filtered frame. |
| `--init` with the header `,0,1,10,11,2`, and the advised `init.columns=2-13` | Only `0,1,2` in order was a header, and a selection disabled matching by name. | Any order counts, and selected columns are still matched by name. |
| `CUSTOMERID` beside integer features | The ratio of 100 misses small ids, two id columns and `37169.0`. | Integers that never repeat are ambiguous from 4 times the spread of the other columns. |

Still misread: `--vertices` exists to add ids, so one in another letter case or with rounded digits is a further vertex. Refusing a list that both adds and omits ids
would refuse the ordinary list of crawled pages. A gap in Spark's part numbers is no evidence either, since Spark writes no file for an empty partition.

## Size

Six lists of names in three classes became one vocabulary, `ColumnNames`. No value can replace it, since only a name tells a source from a target.
The hope for less code failed again: the readers grew by about 1,000 lines, from 6,255. Each kind above needs its own test and its own message.

## The rules in full

The evidence is the first 128 KiB of a file, and most of it needs 16 rows. A file that visibly contradicts `--header` is an error.

| First row | Read as |
|---|---|
| Words above numbers, usual names such as `src,dst`, or names that an option or the schema has | A header |
| pandas' `0,1,...` after an index column or above string ids | A header |
| A comment with one word for each column, as from `numpy.savetxt` | Column names. Above another comment, only familiar names such as `src dst` or `x y z`, or those of an option. |
| URLs; words that recur as other ids do, or have their form | Data |
| `0 1`, or `0` in a vertex list | Data after a comment, or if the rows continue it. Ambiguous otherwise. |
| Other words above string ids; any other `0,1,...`; a row that also starts the first file and whose ids do not recur | Ambiguous |
| In the first file, numbers that stand out, such as the only years, or the counts of vertices and edges | Ambiguous |
| Other numbers | Data |

A header beside a comment that reorders the columns may be a title. It counts only if it has the comment's names, a source and a target, or an id and a value.
A bad row or a later comment is an error if it lists the file's names in another order, or familiar names whose roles differ from those in use.

A leading comment such as `# dst src` names the columns, also after a label such as `Columns:`, `Fields:`, `Format:` or `Each line:`. A comment on the order of rows, such as `# Sorted by: dst, src`, does not.
With any other label, a comment that would reorder the columns is an error: pass `--columns` with its names, or `--header false` if it is a note. Two comments that disagree on the order are an error too.
So is a comment that reorders the columns beside a header that names no source and target, which may be a title: remove one, or pass `--columns`.
Above a row with numbers, `--header true` means the last comment if that has one word for each column. If only an earlier comment has, the option is an error, unless the row is pandas' `0,1,...`.
