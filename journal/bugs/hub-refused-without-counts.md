# A hub was refused after an `OutOfMemoryError`, without its counts

- **Found by:** seeds 4, 8 and 11 of `LeastMemoryTest`.
- **Symptom:** The import ran out of memory twice for a hub of up to twice the limit of out-edges, for one with long string ids, and on `96m` for some below the limit.
- **Cause:** A task decoded the hub's whole range in order to count it. Dense ids made its input too small to run alone. The id table and the ids' text grew by copying, which needs over twice their size. The smallest workers also [offered jobs more heap than they had](../worker-memory.md#the-smallest-workers).
- **Fix:** `HubAdmission` counts the edges and the distinct text one page at a time, and refuses with those counts. Otherwise the task reserves its memory from `TaskMemory`, runs alone if that is large, and allocates both tables once.
- **Cost:** Other threads wait during such a task. If the sample shows a hub whose string ids may take half of a worker, each range's pages are decoded once more in three phases. That time was not measured.
- **Test:** `TaskSizeTest.countsAHubAboveTheLimitBeforeATaskDecodesItsRange`, `.tasksOfAHubWithDenseIdsReserveItsMemory`, `.refusesAHubWhoseTargetIdsExceedTheMemory`, `TaskMemoryTest`.

The text was first counted once, and then 1.25 times. Both still failed on `96m`, since one array must fit in the old generation beside all other live data. It now counts 1.5 times, and 8 MiB for buffers; the last step was not run at its edge.
Summing the targets' lengths would have refused a hub with repeated targets, so only distinct hashes count. A weighted hub at 99% of the limit on `96m` needed its second attempt, before the id table was allocated once.

**Still open.** On `96m`, a weighted hub at 80% of the limit can exhaust the heap, since its range also has other rows (seed 202; `SizeLimitsTest.theLimitOfTheSmallestWorkerExcludesAHubThatExhaustsIt`).
Counting weights in the limit would refuse the 5.9 million that complete on `512m`. Freeing a task's input once it is decoded would save a quarter, and was not built.
