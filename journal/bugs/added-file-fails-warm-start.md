# A file beside the ranks failed a warm start

**Found by** an independent tester (model), clients.

**Symptom.** From a client without a copy of an output on the workers, a night ended with `report.txt, line 1: expected an id, a tab and a number`.

**Cause.** Only a client that sees `job.json` names the table `ranks`. Given the directory, the workers read every file but `job.json`.

**Fix.** If a PageRank's warm start has `job.json` and `ranks` on a host, `HostLister` keeps only that table.

**Option not taken.** A lookup by the client adds a job, which can be refused or wait, to each such submission and retry.

**Other hosts.** A PageRank to a tolerance [skips](optional-warm-start-fails-job.md) the files of a host without the output: `aWarmStartSkipsAFileOnAHostWithoutTheOutput`.

**Test.** `OutputAsInputScenarioTest.aWarmStartSkipsAFileBesideTheRanks` failed before.
