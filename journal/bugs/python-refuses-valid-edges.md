# Valid edges in memory were refused

- **Found by:** independent tester (model), before the release of [the change](../python-tables.md) that caused it.
- **Symptom:** `stagger.pagerank` refused `page, link` beside a named index, dates beside an index of labels, fractional ids beside integer weights, and a column selected twice.
  `target_separator` beside integer sources failed after its job.
- **Cause:** Every named index was a candidate for the ids. Ids were numbered only if the types left two candidates, and a single column of fractions was taken for the weight.
- **Fix:** Beside all columns of an edge, an index of unique values or of times is dropped, unless it is named like a part of an edge.
  If ids may need numbering and the types leave a doubt, a job on one sample row selects the columns. Joined targets get the type of the sources.
- **Cost:** A second job for such tables, also if fractional weights precede integer ids. It was not timed.
  The rule for unique values was [narrowed](unique-index-of-sources.md).
- **Test:** `test_edge_columns.py`. 8 of its 12 cases failed before.

The columns `user, score`, and unknown names beside an index whose values repeat, still need `columns=`. The first may be a list of values, and the second is what `set_index` makes of a source column.
