# An earlier release's table was refused if a machine had no part

**Found by** an independent tester (model), upgrades.

**Symptom.** `--teleport out/ranks` failed with "does not exist on host" for an output that 637f048 or 83cadd4 had written on the workers.

**Cause.** Those releases create no directory on a machine without a part, and record neither hosts nor parts. That machine looks like one whose table was deleted.

**Fix.** If a missing directory would refuse the job, the listing's second pass counts the rows of each part. The parts of an export are disjoint, so the table is complete if they add up to the count in `job.json`: `vertexCount`, or `pointCount` or `k` for k-means.
Every file must be a part, and every `job.json` must be equal. At least two machines must have one, since a single one is a download that a missing machine may have superseded.

**Rejected.** Exempting each machine that has `job.json` would [hide a deleted table](chained-job-refused-without-parts.md). Consecutive part numbers do not show the loss of the last part.

**Cost.** Such a job reads text parts once more, on one thread per machine, and the headers or footers of other parts. Not measured. Any other refusal for a missing directory now follows the second pass.

**Limit.** `job.json` states no row count for the tables of a custom exact-round job, so those still need the empty directory. Such a job may write any number of rows, so a complete table equals what remains of a larger one after its last part is deleted.
No rule tells the two runs apart: one job writes parts 0 and 1 on machines A and B, and C has only `job.json`. Another also writes part 2 on C, whose table is then deleted. All files can be equal, and the second run must be refused.
`EarlierReleaseTableScenarioTest.readsTheTableOfACustomExactRoundJob` is expected to fail.

**Tests.** `OutputAsInputScenarioTest.aJobReadsAnEarlierReleasesTableOfWhichAMachineHasNoPart` was expected to fail. `EarlierReleaseTableScenarioTest.readsAllRows` failed before, and the other tests of that class cover the refusals.
On three machines that were upgraded from each release, jobs read that release's TSV ranks, Parquet ranks and centroids, of which one machine had all parts.
