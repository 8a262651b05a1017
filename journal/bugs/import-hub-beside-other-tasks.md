# A hub below the out-degree limit exhausted the heap of a worker with several threads

- **Found by:** an independent tester (model).
- **Symptom:** 5.9 million weighted out-edges of one vertex failed the import on workers of `512m` with four threads. The limit there is 6 million, and one thread sufficed.
- **Cause:** The limit gives the hub's task all of a worker's memory, but every other thread ran a task beside it, and several of those read the hub's range too.
- **Fix:** The inputs of running tasks may take 12% of the job memory, which tasks of the planned size stay below. A larger task runs alone, and nothing is prefetched meanwhile.
- **Cost:** The other threads of that worker idle during a hub's tasks.
- **Test:** `PipelineRuntimeTest.aTaskWithAnOversizedInputRunsAlone`.

An estimate of each task's memory would be more exact than its input's size, but each of about 15 phases would need its own.
