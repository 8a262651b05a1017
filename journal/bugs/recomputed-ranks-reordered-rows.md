# A repeated run reordered its ranks and kept the labels of the earlier order

**Found by** an independent tester (model), clients, in the fix of [recomputed-components-keep-stale-reader](recomputed-components-keep-stale-reader.md).

**Symptom.** A run clustered its own PageRank table. After the PageRank job was deleted, the repeat exited with 0, and 74% of the labels were not those of their rows.

**Cause.** A graph result's row order depends on its partitioning. Since f2cbafca, the reader's key took two such results for one.

**Fix.** For a `kmeans` or `submit` reader, a graph job's output counts by its job id.

**Cost.** That reader needs `--overwrite` after such a recomputation.

**Test.** `RepeatedExportTest.recomputedRanksChangeAReaderThatDependsOnTheirRowOrder` failed before.
