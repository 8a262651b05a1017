# `stagger.pagerank` misread three inputs in memory

- **Found by:** an independent tester (model).
- **Tests:** in `python/tests/test_edge_columns.py`. Each failed before.

| Input | Misread | Cause | Fix | Test |
|---|---|---|---|---|
| A tree with the index `node_idx`, or SciPy's `row` | The two other columns were the edge. | [That rule](unique-index-of-sources.md) searched for a word anywhere in the name. | The whole name must label rows, like `edge_id` or `index`. | `test_a_unique_index_of_sources_needs_columns` |
| `vertices` with ids in an unnamed index | Its one column became the vertices. | The index did not reach the engine. | It is written as `to_parquet` does, so the engine refuses it. | `test_vertices_with_text_in_an_unnamed_index_are_refused` |
| `teleport=["13", "25"]`, or pairs with a repeated id | Each string was an id and a weight; the last pair won. | `dict(value)` | A string is no pair, and all pairs reach the engine. | `test_teleport_needs_one_number_for_each_id` |

**Cost.** Edges beside a unique index `row` or `idx` need `columns=`.
