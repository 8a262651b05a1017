# k-means could not warm-start from an output on the workers

- **Found by:** independent tester (model), clients.
- **Symptom:** the second night exited with "centroids does not exist" on every machine but one.
- **Cause:** the client reads the centroids from its own disk, and only the worker that ran their task wrote them.
- **Fix:** every machine also writes the whole `centroids.npy`. `{previous-date}` skips an earlier version's output that lacks the centroids on the client's machine.
- **Other options:** a copy of `centroids/part-*` on every machine would break readers that concatenate all machines' parts. Downloading from the cluster fails once the result has expired.
- **Cost:** one worker of each machine reads the model's block from its holders. Not timed, and not run at scale. A client on a machine without a worker still starts cold, and says so.
- **Test:** `ExportStageTest.everyDiskGetsTheCentroidsAndAcceptsARepeatedExport`.
