# A job mixed a downloaded result with an output on the workers

**Found by** an independent tester (model), outputs.

**Symptom.** A download with `--overwrite` replaced one machine's directory of an output on the workers. A job on its table completed on 20,101 rows of a result of 100.

**Cause.** Files without a generation were an error only if some host also had a lower generation.

**Fix.** `InputGenerations.checkWhole` always refuses them. A file with the name of a part is compared with it instead, as for any copy.
A `_MANIFEST`, or `--accept-lost-shards` for a host that lacks the generation, allows them, because the manual restores lost shards in these two ways.

**Option not taken.** Refusing the download: the client cannot tell its own disk from shared storage, where that overwrite is complete.

**Cost.** Files that a user adds on a machine without the generation need a manifest.

**Not covered.** With either override, a download counts as restored parts. Sizes in the manifest reveal it.

**Test.** `OutputAsInputScenarioTest.aJobRefusesAPartWithoutAGeneration` failed before. `aJobReadsPartsThatWereRestoredWithoutAGeneration` covers the overrides.
