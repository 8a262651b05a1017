# The samples of string ids exhausted the worker that plans the ranges

- **Found by:** an independent tester (model).
- **Symptom:** 12,000 edges among ids of 20,000 bytes were refused after an `OutOfMemoryError` on workers of `600m`. More workers did not help.
- **Cause:** The sample had at least 32 rows for each range, whatever their length, and one worker holds five copies of it.
- **Fix:** Each split thins its sample to its share of a sixteenth of the smallest worker's job memory.
- **Cost:** A thinner sample gives less even ranges, of which a large one [runs alone](import-hub-beside-other-tasks.md). Each split still samples up to two rows, so thousands of splits with ids near the limit of 1 MiB can exceed the bound.
- **Test:** `SampleSizeTest`.

Truncated ids would keep the count, but give no splitters among URLs with a long common prefix.
