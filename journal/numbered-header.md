# A first row of `0,1`

## Problem

`DataFrame(edges).to_csv(index=False)` writes the header `0,1`, which was read as an edge. That adds an edge and up to two vertices, with no message.
But `0,1` is also the first edge of many real lists, and the header above a list L has the same bytes as the list `(0, 1) + L`. No rule is
right for both, so a rule can only use what makes one of them improbable.

## Options

They were compared on constructed files. No corpus was measured.

| Rule | Why not |
|---|---|
| Always data (the earlier rule) | It is silently wrong for every such pandas file. |
| Always ask | It refuses most sorted CSV edge lists whose ids start at 0. |
| A header if 0 or 1 occurs nowhere else | It drops the first edge of the path `0,1 / 1,2`. Each split would also have to read the whole file. |
| A header if every part file starts with it | Splits decide alone. Later parts of a sorted list are doubtful under the chosen rule anyway. |
| **Data if the next rows continue it, otherwise ask** | Chosen |

## Decision

A true list starts with `0,1` because it is sorted by a column, or because its ids were assigned in order of first appearance. Then the second row has
an id of at most 2, or of at most 10 in a sorted column. A shuffled list of n vertices starts with `0,1` with a probability near 1/n².
The reader also asks if a column is otherwise all fractions, or if the second row is the only duplicate in the sample. It drops the row without asking
only above string ids, or after an empty index name.

Blank-separated pairs are the default format, and pandas writes commas and no comments unless told otherwise. So spaces and a leading comment mean data,
and tabs need 16 further rows and ignore the duplicate.

Still read as an edge: the header above a list whose first row has such a small id and is not `0,1`. The same holds for the header `0` above integer vertex ids.

The error first advised only `--header`, which does not reach `--vertices`, `--teleport` or `--init`. An option for each, also in `verify`, would be six
more options, so the comment `# no header` settles any one file.
