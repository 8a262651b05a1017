# Admission omitted the arrays of a job

- **Found by:** an independent tester (model).
- **Symptom:** PageRank with `--teleport`, `--warm-start` and `--rounds` was accepted at 98% of the memory, and could not continue after the loss of one worker.
- **Cause:** The estimate belonged to the dataset, and each option adds 8 bytes a vertex.
- **Fix:** `UnitMemory` adds the vertex values of the job. The array of `--rounds` comes from the [cache budget](../graph-memory.md).
- **Cost:** The reported job is now refused: it needs 632 MiB, and three of its workers have 500. Without memory for its array, a round of `--rounds` takes a second sweep.
- **Test:** `GraphMemoryScenarioTest.vertexValuesCountInAdmission`.
