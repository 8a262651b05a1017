# A hub below the out-degree limit exhausted the heap of a worker with several threads

- **Found by:** an independent tester (model).
- **Symptom:** 5.9 million weighted out-edges of one vertex failed the import on workers of `512m` with four threads. The limit there is 6 million, and one thread sufficed.
- **Cause:** The limit gives the hub's task all of a worker's memory, but every other thread ran a task beside it, and several of those read the hub's range too.
- **Fix:** The inputs of running tasks may take 12% of the job memory, which tasks of the planned size stay below. A larger task runs alone, nothing is prefetched meanwhile, and the stored pieces move to the disk for it.
- **Cost:** The other threads of that worker idle during a hub's tasks, and it spills up to a quarter of its memory.
- **Test:** `PipelineRuntimeTest.aTaskWithAnOversizedInputRunsAlone`, `OutputStoreTest`.

Running alone passed the tester's graph, which had no other edges. With other edges the pieces filled their quarter of the memory, and a hub at 95% of the limit still failed on `200m`.
With the pieces spilled it passes, as does 12.5 million of 12.8 million on `1g` with four threads (one run each).

Some hubs were still [refused without their counts](hub-refused-without-counts.md).
