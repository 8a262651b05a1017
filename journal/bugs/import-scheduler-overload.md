# The import's scheduler was overloaded by hundreds of workers

- **Found by:** a design review (model), from reading, after the leader had declared the scheduler down among 500 and 1,000 workers of one machine.
- **Symptom:** Its successor had to collect every inventory, and workers repeated outputs that were not lost.
- **Cause:** Each report and reconciliation visited every worker's queue. The scheduler ran tasks on its only thread. A late answer never raised the timeout if it took over 2 s, so overloaded workers were suspected one after another.
- **Fix:** `QueueIndex` finds the runs of a task and the changed queues. Above 100 workers for each of its threads, the scheduler runs only what no other worker can. Each falsely suspected worker beyond two raises the timeout by 0.5 s.
- **Cost:** Such a scheduler's neighbors read its shards. After many false suspicions, a paused worker delays the import until the leader declares it down. The gain on 1,000 real workers was not measured separately.
- **Test:** `PipelineRuntimeTest.theSchedulerOfManyWorkersRunsOnlyTheSplitsThatNoOtherCanRead` and `lateAnswersOfManyWorkersStopCausingRecomputation`. The index has no test of its cost.

My first test paused one worker at a time, and passed without the fix.
