# A job completed without the parts of one machine of an export

**Found by** an independent tester (model), outputs, for `out` and `out/*/part-*`. [job-reads-several-outputs.md](job-reads-several-outputs.md) fixed those two, and a developer (model) found the other cases.

**Symptom.** A job on `out/ranks` completed when a machine of the export had only an empty directory there, or was unknown to the cluster.

**Cause.** Unless a host was stale, `_GENERATION_HOSTS` was compared only for tables below the listing's root, and only with the hosts of the job.

**Fix.** Every host of the export must have the generation. If at least as many hosts have it as the export had, an unknown name counts as a renamed host.
The check follows those for lost and absent hosts, which keep their errors and their wait. It skips shared storage, copies and outputs without `_GENERATION_HOSTS`.

**Cost.** Parts that were moved into one machine's original directory need a `_MANIFEST` or `--accept-lost-shards` once the other directories are deleted.
So does a table that was replaced by a link out of its output.

**Not covered.** A single missing part. See [output-lacks-a-part.md](output-lacks-a-part.md).

**Test.** `OutputAsInputScenarioTest.aJobRefusesAnEmptyDirectoryOnAHostOfTheExport` and `aJobRefusesAnOutputWithAHostOutsideTheCluster` failed before. `aJobReadsAnOutputWithRenamedOrUnknownHosts` covers the opposite case.
