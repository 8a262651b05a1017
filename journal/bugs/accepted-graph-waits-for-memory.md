# An accepted PageRank near the memory limit waited without end

**Found by** an independent tester (model), core.

**Symptom.** A star of 1.79 million vertices on two `192m` workers, 99% of what admission allows, ran out of memory twice and stayed `RUNNING`.

**Cause.** The 130 bytes a vertex omit snapshots. By reading, these take about 48 more: the frozen values, the encoded blocks, and the copies for and from the other holder. All blocks were encoded at once, at 8 MiB each on any worker.

**Fix.** An attempt whose snapshots do not fit beside the mixing history, which also takes 48 bytes a vertex, keeps no history. A bundle writes at most 1/64 of the worker's memory at a time, or one partition. Admission is unchanged: a higher estimate would refuse jobs that can run.

**Failed attempt.** Dropping the history alone sufficed for `192m` and `320m`, but not for `128m`.

**Cost.** A graph above 73% of the workers' memory, or more if it is dense, runs without mixing and may need more rounds. Small workers write more blocks, one after another. Not timed.

**Tests.** `keepsMixingHistoryOnlyIfSnapshotsFitBesideIt` and `limitsSnapshotBlockSizeByWorkerMemory` in `GraphAlgorithmsTest`. On real processes, the same share of `112m`, `128m` and `192m` workers completes.
