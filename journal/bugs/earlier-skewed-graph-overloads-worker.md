# A skewed graph of an earlier release overloaded one worker

- **Found by:** a review (model) of [the fix for new graphs](skewed-graph-overloads-worker.md).
- **Symptom:** By the formula, a unit with 99% of the vertices got half of the heap. It was not run on a cluster.
- **Cause:** Those manifests have no heap for each unit, so it was taken to follow the block lengths. The vertex counts are in the graph's metadata, which only workers decoded.
- **Fix:** `UnitMemory` reads them from both stored formats, and divides only the rest of the estimate by length.
- **Cost:** Such a graph may copy some blocks before it iterates.
- **Test:** `EarlierGraphMemoryTest`.
