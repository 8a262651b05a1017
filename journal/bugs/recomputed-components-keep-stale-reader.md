# A repeated run relabelled its components and kept the output of their reader

**Found by** an independent tester (model), clients.

**Symptom.** A run had `wcc` on string ids with an output on the workers, and a job that read it. After the `wcc` job was deleted and a machine had joined, a repeat replaced most labels, reported the reader as complete and exited with 0.

**Cause.** f2cbafca assumed that every built-in algorithm recomputes the same result. For string ids and ids from 2^63, a label is a vertex index, which depends on the partitioning.

**Fix.** `ExportTarget.describeResult` identifies such a result by its job id, as for `submit`. The same holds for a `wcc` job without `textIdBytes`. No metric showed unsigned ids, so their import records `unsignedIdCount`.

Rejected: refusing to replace the `wcc` output itself, which would fail the repeat of a run without a reader; and identifying every `wcc` by its id, which would refuse the readers of reproducible labels.

**Cost.** After such a recomputation the reader exits with 2 until it gets `--overwrite`, even if the labels are equal.

**Test.** `RepeatedExportTest.recomputedComponentsChangeTheirReaderOnlyIfLabelsAreArbitrary` failed before, for both id types.

**Refuted lead.** A dataset with ids from 2^63 that was imported before c7b8e7b9 has no `unsignedIdCount`, so its labels count as reproducible. They are: the import fixes the vertex indexes, and the key covers the dataset's creation time.
On a dataset of 83cadd4, a recomputation on four workers instead of two gave the same 114,286 labels.
