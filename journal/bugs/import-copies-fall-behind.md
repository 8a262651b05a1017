# An import's second copies fell behind frequent deaths

- **Found by:** a stress script that replaces the oldest of seven workers every 5 s, during an import of 60 million hashed edges on four cores.
- **Symptom:** On loaded cores the import did not end in 90 s. A log of the scheduler on two cores showed the needed tasks of `sample` growing from 13 to 167 of 189, while `relabel` was the running phase.
- **Cause:** A worker fetched one copy at a time, so about 500 small copies were pending at each death. A phase ended before its outputs had copies, and its inputs then got no further ones.
  One lost output therefore needed all earlier phases. Their recomputed outputs got no copies either, so the next death discarded them.
- **Fix:** Copies are fetched in batches of 4 MiB. A phase ends only once its outputs have copies, and the phases that any needed task reads get them.
  The first phase's outputs are repeated instead of copied: in cold JVMs, copying them took longer than parsing.
- **Cost:** After two losses, each phase waits for its last copies, and a loss repeats the lost worker's splits while those are still read.
- **Test:** `PipelineRuntimeTest.endsAlthoughDeathsAreCloserThanTheRoundTripsOfAllCopies`. It now ends after 11 deaths, and did not after 30. The changes were not measured separately.

Single runs on real processes, with the machine's load between 40 and 200:

| Cores | The JVMs' start-up caches | Import before | After |
|--:|---|---|---|
| 4 | Without | Over 90 s; 32 s | 47 s |
| 3 | With, before; without, after | 41 s | 63 s |
| 2 | The same | Over 90 s | Over 90 s |

**These runs show no gain in time**, and the waits for copies may cost some when the old code was lucky. On two cores, starting and compiling take half of a worker's CPU time in its 35 s of life.
The oldest worker then holds almost half of the parsed pages, and repeating them takes the whole interval. With copies of those pages it did not end either.
