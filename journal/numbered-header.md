# A first row of `0,1`

## Problem

`DataFrame(edges).to_csv(index=False)` writes the header `0,1`, which was read as an edge. That adds an edge and up to two vertices, with no message.
But `0,1` is also the first edge of many real lists, and the header above a list L has the same bytes as the list `(0, 1) + L`. No rule that
looks at the content is right for both.

## Options

They were compared on constructed files. No corpus was measured.

| Rule | Why not |
|---|---|
| Always data (the first rule) | It is silently wrong for every such pandas file. |
| Always an error | It refuses the most common input, a sorted `source target` list. The crawl cnr-2000 starts with `0<TAB>1`. |
| A header if 0 or 1 occurs nowhere else | It drops the first edge of the path `0,1 / 1,2`. Each split would also have to read the whole file. |
| A header if every part file starts with it | Splits decide alone, and a single file stays ambiguous. |
| Data if the next rows continue it, otherwise an error (the second rule, in commit 2bccb5e) | It failed both ways; see below. |
| **Data in the default format, otherwise an error** | Chosen |

The second rule assumed that a true list starts with `0,1` only because it is sorted or numbered by first appearance, so that its second row has a small id.
But a sorted data frame has such a second row too, so `0,1` above `0,5` was misread. And a valid list with tabs was refused if unrelated ids followed its first edge.
Users could not predict the outcome either: it depended on three thresholds and on that night's data.

## Decision

The format decides, and the values of the ids do not. Integer pairs with spaces or tabs are the default format, in which a row of numbers is data.
So is a list of single integer ids. A comma, a third column or a point file has no such definition, so a numbered first row is an error there, which names both remedies.
A leading comment means data, because pandas writes none. A type mismatch with the rows below overrides all of this.
docs/formats.md has the table.

| Cost | Why it is accepted |
|---|---|
| A headerless CSV file that starts with `0,1` now needs `--header false`. | It equals the default output of pandas, and the error is immediate. |
| `to_csv(sep='\t', index=False)` of unnamed integer columns is read with the edge `0 1`. The second rule refused that if unrelated ids followed. | Refusing any such file refuses a valid file of the default format. |
| The header `0` above integer vertex ids adds the vertex 0. | The same |

The error first advised only `--header`, which does not reach `--vertices`, `--teleport` or `--init`. An option for each, also in `verify`, would be six
more options, so the comment `# no header` resolves any one file.

[input-schema.md](input-schema.md) later narrowed the accepted misread, and added options for the other files.

## Revision: `0<TAB>1` needs evidence

An independent test wrote an edge list with ids from 11 through `to_csv(sep='\t', index=False)` and got wrong ranks with no message. A refusal costs less than that.
So `0<TAB>1` is now data only if 0 or 1 recurs in the first 128 KiB, as in a sorted list, or if the next row has 2, as in one numbered by first appearance.
Otherwise it is an error that names `--header`. A valid list with unrelated ids after that edge now needs `--header false`.
The header of a data frame whose first rows have the vertex 0 or 1 is still read as an edge.

## Spaces and vertex lists

Of 30 further files, a space-separated header `0 1` and the header `0` of a pandas series were read as data. Both now follow the rule for tabs.
That refuses a valid file whose first ids are isolated, until it gets `--header false`. A header of other integers, such as `2019<TAB>2020`, was still
an edge, on the guess that no sample can tell it from one. [first-row-evidence.md](first-row-evidence.md) shows that one can.

## Hadoop's Snappy text

The sample `hadoop-snappy-text` has two parts of a sorted edge list, and the first starts with `0,1`. It was first refused, and `--header false` gave its expected ranks (L1 distance 9e-9).
The codec looked like evidence, since pandas cannot write it. But Spark's `textFile(csv).saveAsTextFile(codec)` copies pandas' header into the first part only, which gives the same rows in the same parts.
Spark's own header for the columns `0` and `1` is in every part, so a single part is ambiguous too. These were reasoned from the writers' behaviour, not run.

### Revision: the parts of one write agree

Those two objections concern other names and a single part. `saveAsTextFile` writes `part-00000.snappy`, while `.csv` in the name comes from the writer of data frames, which puts one header in every part or in none.
So another part of the same write that has no header and another first row shows that `0,1` is data. `SparkCsvParts` applies that. It uses evidence in another file, and so is no further guess from the same bytes.

| Case | Outcome |
|---|---|
| Two parts with rows in one directory, with one UUID in their names or as `part-N.csv.snappy` or `.deflate` | Data, if one of them visibly has no header |
| Every part starts with `0,1`, or the others are empty | Refused: that is what Spark writes for the header of the columns `0` and `1` |
| Plain `part-N.csv`, or `part-N.snappy` | Refused: `split`, a loop over pandas' chunks and `saveAsTextFile` leave a header in the first part only |
| Parts with different UUIDs | Refused: an appending write may have another `header` option |

No message between hosts changed. The ambiguous part yields the schema to the next file, as a file of one line does, and its reader then compares itself with that file.
A first part of ambiguous words, such as `ann,bob`, does not yield: outside the schema's file a recurring word suffices for data, which would misread a header beside another write's parts. A later part of such words is resolved.
