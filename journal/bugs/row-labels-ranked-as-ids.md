# Row labels and aggregates in memory were ranked as ids

**Found by** an independent tester (model).

| Symptom | Cause | Fix |
|---|---|---|
| `stagger.pagerank(frame.to_dict())` ranked self-loops of the row labels. | Iterating a column that is a dict gives its keys. | It becomes a series. |
| A dict of series was paired by position, and not by label as in pandas. | The labels were ignored. | Different labels are refused, since either pairing may be meant. |
| The result of a `groupby` on two ids ranked its two sums. | Its index is unique, so it was dropped as row labels. | An index of several levels stays, and the error names `columns`. |
| Pairs of `datetime64[D]` were refused. That was in no release. | Arrow does not convert these scalars. | They become timestamps. |

**Cost.** Edges with unknown column names beside a named index of several levels need `columns`.

**Tests.** Four cases of `test_edge_columns.py` failed before.
