# A complete handover exchanged all totals

- **Found by:** the benchmark on 250 machines, and a review (model) of the design.
- **Symptom:** Under `preemption`, PageRank's iteration took 167 s instead of 62.
- **Cause:** Every vacancy and every replaced slot started a recovery. Two leaving holders of a unit ended the attempt. Each unit that was taken over had its own index and sections.
- **Fix:** `Departures` drains the leaving worker behind a fence. A replacement keeps the owners, two leaving holders hand over in turn, and the units of a takeover share an index.
- **Cost:** Three messages for each worker, and about four frames on each link of the leaving one. It stays until the counted exchange and any checkpoint are complete. The shared index has no test or measured gain of its own.
- **Test:** `DepartureTest`, `GraphNoticeScenarioTest`.

[The design entry](../graph-loss-cost.md) has the measurements and the wrong guesses.
