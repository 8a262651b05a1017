# One tiny weight copied a graph to the heap

- **Found by:** an independent tester (model).
- **Symptom:** An accepted PageRank with a few weights of 1e-30 ran out of memory in both attempts.
- **Cause:** Each unit kept a heap copy of its whole block with the rescaled weights. So did a jar that transforms weights, and every job on version 1 blocks.
- **Fix:** `BlockCopyStore` maps such copies from temporary files, beyond 1/32 of the memory. PageRank rescales only if the greatest weight of some source is extreme. The reported case completed with the first change alone.
- **Cost:** Disk space for one more copy of those blocks during the attempt. If the write fails, the copy stays on the heap.
- **Test:** `WorkerMemoryTest.blocksWithTransformedWeightsAreMappedFromFiles`, `LargeGraphJobTest.pageRankNeedsNoCopyForATinyWeightBesideANormalOne`.
