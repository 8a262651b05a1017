# A unique index of sources was ignored

- **Found by:** an independent tester (model).
- **Symptom:** `stagger.pagerank` ranked `parent, depth` of a tree whose index was `child`.
- **Cause:** [Unique values](python-refuses-valid-edges.md) counted as row labels, but the sources of a tree are unique too.
- **Fix:** Such an index is ignored only if its name [labels rows](notebook-misreads-ids.md). Any other reaches the engine, which refuses the table unless the columns' names decide, as for its Parquet file.
- **Cost:** `page, link` beside a unique index such as `id` needs `columns=`.
- **Test:** `test_a_unique_index_of_sources_needs_columns` was expected to fail.
