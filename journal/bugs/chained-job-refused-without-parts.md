# A job could not read an output of which one machine had no part

**Found by** an independent tester (model), outputs.

**Symptom.** `--teleport out/ranks` failed at random with "does not exist on host", after an export on the workers without any fault.

**Cause.** An export created a table's directory with its first part, and work stealing can leave a machine without one. A machine that missed the export has no directory either.

**Fix.** Every machine of an export gets each directory. A job ignores a missing directory on a host that is not in [`_GENERATION_HOSTS`](job-reads-stale-generation.md), if all of those have the generation.
Exempting every machine that has `_GENERATION` would have hidden a deleted table.

**Cost.** Empty directories. An output of an earlier release [needs another proof](released-table-refused-as-input.md).

**Test.** `OutputAsInputScenarioTest.aJobReadsATableOfWhichAMachineHasNoPart` and `aJobSkipsAMachineThatMissedTheExport` failed before. `aJobRefusesAnOutputThatAMachineHasLost` covers the opposite case.
