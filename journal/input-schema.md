# One schema for an input

## Problem

At 637f048 each file guessed its own delimiter, header and column order, mostly from lists of names. 39 small, model-written imitations of what Spark,
pandas, Dask, NumPy, R and graph archives write were all misread or refused. A header-only part became an edge, a shard with another column order reversed
its edges, `007` merged with `7`, and a URL hash became a coordinate. `verify` shares the readers, so it passed.

## Where the schema is resolved

| Option | Outcome |
|---|---|
| The client reads the first file | It cannot see machine-local shards. |
| A second pass after the listing | One more round trip over all machines. |
| Each host resolves a schema, and the root compares them | A check on sampled values would run on 800 samples, so refusals would depend on placement. A vertex list's columns also depend on the edges' id type, which its host does not know yet. |
| **Each host describes its first file (`FileHead`), the listing keeps the first by name, and every worker resolves that one** | Chosen, in 01e0113. It adds no message. |

A file with one line loses to a file with more, since that line may be a header. Each split still reads the head of its own file, to match names.

## Is the first row a header?

The plan was to ask the import whether the first row's ids occur in any other row. It was dropped before it was built. Among 800 shards, some first row
is an isolated edge, so real runs would fail at random and after a whole import. A header that every shard repeats does occur in other rows. And `verify` would need a second implementation.

The default was reversed instead. A first row of text used to be data unless it looked like names. Now it is data only with evidence in the first 128 KiB: an id
recurs, it is a URL or an address, or it has the top-level domain or the digit pattern of later ids. Without evidence for either reading it is an error.
The cost is that `v0,v1` above `v7,v9` now needs `--header false`; it cannot be told from the header `user1,user2` above `user17`.

Three lists of names remain, because no value can replace them: source, target and weight names give the order; `src,dst` and the like are a header above
words; and `id` or `label` marks a key among columns of one type.

`0<TAB>1` is both pandas' header and the first edge of cnr-2000. It is now an error where evidence exists: no sampled id is below 2^20, as with hashes, or
a second part starts with it too. Requiring that 0 or 1 recurs was rejected, since it refuses the valid list `0 1 / 2 3`. One file of dense ids with that header is still misread.

## Spellings

A leading zero in the first rows makes the ids strings, which loses nothing. Further down it is an error, because other workers have already parsed integers.
The pair parser therefore rejects leading zeros. It leaves the first negative or unsigned id to the general parser, which records the sign.

| Pair parser, 3.75 million rows, warm, ns a row, against 637f048 on the next core | 9 digits | 19 digits |
|---|---|---|
| A second method for long ids | 21-29 against 19-21 | 56-72 against 37-43 |
| One method with a branch-free sign (52c8dfb) | 29-35 against 19-32 | 37-53 against 37-56 |

Signed hashes take 43-61 ns. Scanning other fields eight bytes at a time took rows of two URLs from 200-430 ns to 93-147 ns.
A first pass over 9-digit ids costs more than before: 0.45-0.62 s against 0.46-0.59 s with an AOT cache, and 0.57-0.70 s against 0.25-0.54 s without.
The machine was busy with other work during all of these runs.

## Coordinates that float32 distorts

Refusing every inexact value above 2^24 would refuse sound data at a large scale. Comparing a column's rounding error with its own spread would refuse
a constant with noise in its last bit, and would accept a hash. The rule compares with the other columns: an error above 1% of the widest spread (timestamps),
or above both 1 and the narrowest spread (hashes). It sees 32 rows, so it costs nothing per row and misses values that grow later.
So every row is also checked for an integer (also in a float64 below 2^53, but not in text with an exponent) that float32 rounds. Such values are mostly hashes or timestamps;
a column of large counts is the price, and needs `--allow-rounding`. That alone missed fractional timestamps in a later file, so the rule for hashes applies to every row too. The float32 paths are unchanged.

## Options for the other files

Passing `--header true` on unchanged would drop the first row of a teleport file without a header, and of every warm start. So it only settles a doubt.
One repeatable `--file-option` replaces an option for each file.

## Headers in only some files

An independent test with 61 new cases found three silent misreads: a file with only `dst,src` beside one without a header, and two teleport files with the value first.
It also found inputs that no option could read, since `--header` applies to every file.

Taking the names from a file without rows was rejected: listing stops at each host's first file with rows, so the result would depend on where the files are.
Each reader instead refuses a header if the schema has no names, unless the names state the default order. `--column-names` then gives every file names,
and also tells a header from a row of string ids. An error now suggests concrete columns of a named file only if its names identify them; two of the old guesses gave wrong results.

## Result

Of the 39 cases, 24 are read as they are, and 14 get an error whose option then gives the expected result. Timestamps in float64 get an error, and need an offset.
180 generated variants of four text files showed no silent change apart from reordered columns whose names imply no order. A review of the rules then found more
misreads, fixed in 2047bc6: a small shard chose its own delimiter, and the adjacency list `5<TAB>6,7` became string ids.

The guess that this would take less code was wrong. The readers grew from 3,059 to 5,563 lines, with the [Parquet decoder](parquet-reader.md), point ids, bad rows and new dialects.
