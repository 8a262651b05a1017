# An adjacency list lost its isolated vertices

- **Found by:** an independent tester (model).
- **Symptom:** A line with only a source added nothing, so every rank differed from NetworkX's.
- **Cause:** An edge reader could return only edges.
- **Fix:** `EdgeBatch` also carries lone sources. The parse phase writes them as the pages that `--vertices` uses, and `verify` reads them too. A split now reports its edges apart from its rows.
- **Cost:** Such a graph has more vertices than before. Other inputs have one more null check a batch.
- **Test:** `JobArgumentsTest.aSourceWithoutTargetsIsAVertex`, `.anAdjacencyListMayHaveNoEdge`.

Rejected: refusing a lone source, which every dangling vertex is; and reading the input a second time as a vertex list. The first version counted the lone sources in `edgeCount`.
An empty list in a *column* still adds no vertex, as documented: it equals the table with one edge a row.
