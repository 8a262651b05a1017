# A broken link between two machines with many workers stalls a job (open)

- **Found by:** independent tester (model), core.
- **Symptom:** two of four machines could not reach each other. A PageRank of a few seconds took 253 s and 8 attempts with 8 workers on each, and 566 s and 17 attempts with 26. No data is lost.
- **Cause:** `BrokenLinkPolicy` tracks pairs of workers. Each attempt of 35 s excludes one or two, and the next one uses other pairs. Evidence expires after 10 minutes.
- **Not attempted:** tracking pairs of hosts. One worker's blocked port would then exclude a whole healthy machine for 10 minutes. The exclusion of single workers would also have to become one of whole hosts, or it takes workers from both. That needs its own fault tests.
- **Workaround:** repair the link, or stop the workers of one of the two machines.
- **Test, expected to fail:** `PartialCutScenarioTest.importCompletesAlthoughTwoHostsWithManyWorkersCannotReachEachOther`.
