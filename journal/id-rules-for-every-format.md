# One set of id rules for every format

## Problem

The checks of string ids lived in the text reader. A table that was converted to Parquet skipped them, and the job succeeded with wrong ranks:

| Table | Result |
|---|---|
| `astype(str)` turned missing targets into `nan` | One vertex with all of those in-links |
| Sources `100`, targets `100.0` | Two vertices for each page |
| Targets with a leading blank, from `a, b` | The same |
| `W1\|W2\|W3` as one target | One vertex for each list |

In CSV, `1013 1023` was refused, but the message advised only `--ids string`, which gave the last result too.

## Decision

`StringIdRules` checks each decoded id, `IdSample` the first rows of a file, and `HeaderRowCheck` each row. Both readers call them. A reader keeps only what is its own syntax, such as quotes.
19 of the 24 cases of `IdRulesTest` failed before; the other five are those that text already passed, and binary ids.

A refusal needs an option that gives the right graph, so two were completed:

- `--ids integer` now reads a Parquet column of strings.
- `--target-separator` reads a list as one row for each target. An element goes through the same code as a whole field, so a bad element is one bad row.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where to split lists | A reader around the others. Its errors have no line number, and an empty list would be a bad row. | A cursor inside each reader |
| Blanks in Parquet | Drop those that all ids share, as in text. But Parquet has no syntax that explains them. | An error until `--trim` decides |
| Parquet's sample | The first rows of each split, which cost no further read. A refusal would then depend on the worker count. | The first 1,024 rows of the file |
| Binary ids | The same rules. One hash in 64 starts or ends with a blank. | No rule if an unannotated column's sample has a control character or is not UTF-8 |

## A wrong guess

The text rule for lists seemed to need only a move. It required an element to be among the sampled sources, which holds for a file of 24 rows and almost never for a real citation graph.
It now also compares ids without their numbers. Lists of ids that differ in letters, such as host names, are still found only if the first rows link to each other.
