# Workers that were added for a waiting job got no partitions

- **Found by:** independent tester (model), graphs.
- **Symptom:** a PageRank job asked for more workers, and failed or stalled when three empty ones came.
- **Cause:** a partition went only to a holder of its block, and repair had put all blocks on the survivors. The suspension ended on the memory of all workers. That memory was their count times the smallest, so a small worker could also prolong the wait.
- **Fix:** `StartAttempt` carries the most partitions that a worker may own: what fits by the estimate, or an equal share after an `OutOfMemoryError`. The excess goes to other members. A job that lacks memory uses the subset of workers with the largest capacity, and restarts when that capacity grows, since a nearly full heap can stall without an error.
- **Other options:** equal shares for every job would undo the import's placement. They would also harm points that exceed memory, which only a holder can stream, so such points move only if their state does not fit.
- **Cost:** a new log field. A partition on a non-holder is read over the network at each start; the time was not measured.
- **Test:** `MemoryShortageScenarioTest.workersThatHoldNoBlockGetPartitionsAfterAnError`, `aDatasetThatExceedsItsHoldersUsesTheOtherWorkers` and `aSmallWorkerDoesNotProlongASuspension`.

Since graphs near the memory limit run without mixing, the original case fits on its two survivors and never waits. The same steps with 7 workers and 6.3 million vertices show the bug at 83cadd4, and pass at ed66131f.
