# A replaced generation is read after exports to 1,000 other paths

**Found by** a developer (model), on checking the limit of [replaced-generation-read-while-holders-down.md](replaced-generation-read-while-holders-down.md). It is fixed by the [output catalog](../output-catalog.md).

**Symptom.** In the simulator, two hosts miss an overwrite and 1,000 later exports to other paths. They return while the other hosts are down, and a lookup reports their replaced generation.

**Cause.** `OutputTable` evicts the oldest of 1,001 records. Hosts that missed an export have no evidence of it, so any bound on the records has this effect.

**Failed attempt.** Without the bound, that scenario passes. But while a host is absent, every assignment carries each publication that one of its members has missed.
These are single runs of `OutputTable` with 800 members, one of which missed each export, and a `job.json` of 2 kB:

| Paths | Snapshot | Each worker's assignment | Time to add the publications |
|---|---|---|---|
| 1,000 | 2.1 MB | 0.1 MB | 19 ms |
| 10,000 | 21 MB | 1.0 MB | 152 ms |
| 100,000 | 207 MB | 10 MB | 1,415 ms |

No record would ever expire, since the coordinators do not learn that a user has deleted an output. A message is limited to 64 MiB, so an old cluster would end up unable to start a job while one machine is down.
The logs of 83cadd4 were also applied with the bound, so a change needs a flag in the entry.

**Options not built.** Records without `job.json` shrink the snapshot, but not the assignments. Sending only the old records whose locations a job names would miss links and globs, which only workers can resolve.

**Test.** `OutputCatalogTest.keepsTheOldestOf1001Outputs`. The simulator's scenario took 25 s, and is not kept.
