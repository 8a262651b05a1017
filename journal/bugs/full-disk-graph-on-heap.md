# One full disk stopped a graph job

- **Found by:** an independent tester (model).
- **Symptom:** A worker with a full disk ran out of memory in both attempts, although the other workers held every block.
- **Cause:** The grid ignored disk space, and a worker reads a block into memory if it cannot store it.
- **Fix:** `FullDiskPolicy` leaves out a worker whose share fits neither on its disk nor in its spare heap, if the other workers can run the job.
- **Cost:** The job runs without that worker. A disk that fills after the plan still costs one attempt.
- **Test:** `GraphMemoryScenarioTest.aJobRunsWithoutAWorkerWhoseBlocksFitNeitherOnDiskNorInMemory`.
