# A cut between two hosts or failure domains restarted a job for minutes

- **Found by:** independent testers (model), core and limits, and a design review (model).
- **Symptom:** with two of four machines cut from each other, a PageRank of a few seconds took 253 s and 8 attempts with 8 workers on each, and 566 s and 17 attempts with 26. With two failure domains cut, it was in its ninth attempt after 300 s. No data was lost.
- **Cause:** `BrokenLinkPolicy` knew only the pairs of workers that an attempt had waited for during 34 s, and only in the leader's memory. It restarted at the first such pair, and the next attempt used others. On a tie it excluded the healthy end.
- **Fix:** the leader probes a silent link, finds both sides of the cut and stores them. Jobs lose one side as if it were down, or relay their messages. See [network cuts](../network-cuts.md), which also has the failed attempts.
- **Cost:** about 9 s for the first job of a cut, and the excluded side idles until 35 s after it heals. A healthy cluster sends no probe. New log entries and messages.
- **Test:** `PartialCutScenarioTest.importCompletesAlthoughTwoHostsWithManyWorkersCannotReachEachOther`, `DomainCutScenarioTest`, `ExclusionScenarioTest`, `CutSimulationTest`.
