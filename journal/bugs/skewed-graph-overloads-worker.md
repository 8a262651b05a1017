# One worker got nearly all vertices of a skewed graph

- **Found by:** an independent tester (model).
- **Symptom:** A dense core followed by 14 million pages with one link was accepted at half of the memory, and never completed.
- **Cause:** The grid balanced block lengths, to which an edge contributes and which the heap does not follow. Admission compared only sums, and counted relays only from 32 workers, although `group-size` creates them on fewer.
- **Fix:** The manifest has the heap of each unit. `MemoryBalancer` keeps each worker within its memory, also for the loss of a domain, and admission checks that grid. [The design](../graph-memory.md) has the failed attempts.
- **Cost:** Such a graph copies some blocks before it iterates, and its work is less even. The manifest grows by about 10 bytes a unit.
- **Test:** `GraphMemoryScenarioTest.aSkewedGraphFitsOnEachWorkerAlsoAfterALoss`, `aJobIsRefusedIfTheOnlyOtherDomainCannotKeepItsStandbys`.
