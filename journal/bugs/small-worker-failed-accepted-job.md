# A small worker that joined failed an accepted job

- **Found by:** independent tester (model), k-means.
- **Symptom:** after one crash and the join of a 256 MiB worker, accepted k-means failed with "the model and its sums need up to 247 MiB".
- **Cause:** every attempt repeated the model check on every worker, and the leader turned a refusal of an accepted job into an error.
- **Fix:** a worker reports the model's size before it refuses. For an accepted job the leader then leaves out that worker, and every worker with no more memory and no fewer threads. With fewer than two failure domains left, the job is suspended and shows the numbers.
- **Other options:** excluding by incarnation alone would cost a restart for each worker, and another whenever one restarts.
- **Cost:** one restart of the stage for each size of undersized worker, and again after an election. A new job is still refused while such a worker is up.
- **Test:** `MemoryShortageScenarioTest.anAcceptedJobRunsWithoutAWorkerThatCannotHoldItsModel`.
