# A lost worker failed a personalized PageRank with a sparse warm start

**Found by** an independent tester (model), core, by reading. Reproduced in the simulator only.

**Symptom.** The job failed with "reduceGlobal returned errorBound NaN".

**Cause.** The first sweep can move all rank from the warm start's vertices to the teleport vertices. If their owner dies before the first step ends, they return to their initial value, 0. The repeated step then has no rank, and makes that the constant aggregate. The lead suspected the owner of the warm start's vertices, whose loss is harmless: with a teleport vector, the warm start is stored in blocks.

**Fix.** In a run to a tolerance, a vertex starts with at least `1 - damping` times its teleport share, which is a lower bound of its solution. A run with `rounds` keeps its exact start, and restarts as a whole after a loss.

**Cost.** One more pass over the vertices at the start.

**Test.** `FixedPointFaultTest.keepsRankOfSparseWarmStartWhenWorkerDiesInFirstStep`.
