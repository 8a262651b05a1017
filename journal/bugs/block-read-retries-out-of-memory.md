# An upload above a worker's memory hung its job

**Found by** an independent tester (model), clients.

**Symptom.** A job with an uploaded Parquet file of 2 GB on `768m` workers stayed at `import 0%`, neither accepted nor refused.

**Cause.** Nothing checked the documented limit on a file that is read whole. And the block store reduced an `OutOfMemoryError` to text, so `AttemptBlocks` retried it like a network failure, and `OutOfMemoryPolicy` never saw it.

**Fix.** `SplitResolver` refuses the file with the sizes. It counts only blocks that the worker must download: local ones are mapped, so a larger file can work on a small cluster. The store keeps its own process's `OutOfMemoryError` as the cause of a failed read or write, and an operation that gets it for 20 s fails the attempt. Failing at once was rejected, since a running task or an ended attempt may be about to free the memory.

**Cost.** A read no longer outwaits a shortage of more than 20 s, such as that of two large files that one worker reads at once. The job then restarts alone, and is refused if the shortage repeats.

**Tests.** These failed before: `StageInputTest.refusesACompressedUploadThatExceedsMemoryUnlessItsBlocksAreLocal`, `BlockHedgingTest.failedOperationsKeepTheirOutOfMemoryError` and `AttemptBlocksTest.outOfMemoryErrorOfAReadFailsTheAttemptUnlessItIsTransient`.
