# A warm start that names an output ignores the manifest of its ranks

**Found by** an independent tester (model), output lookups.

**Symptom.** With a machine down, `pagerank --rounds 1 --warm-start OUTPUT` fails with "shards may be missing", although the other machines have every part in `OUTPUT/ranks/_MANIFEST`. Naming `OUTPUT/ranks` runs.

**Cause.** The root of the listing is `OUTPUT`, so that manifest is a nested one. `InputCompleteness` lets only a manifest in the root exempt absent hosts, since they may have other subdirectories. Here only `ranks` is read.

**Wrong guess.** c59d65dd, which [lists only the ranks](linked-ranks-fail-warm-start.md), was suspected. The test fails with the same message on its parent.

**Open.** No fix was attempted. The manifest of `ranks` could count as the root's, but the rule also decides whether a restart needs every host.

**Tests.** `OutputAsInputScenarioTest.aWarmStartWithRoundsFromAnOutputUsesTheManifestOfItsRanks` is expected to fail. `aWarmStartWithRoundsFromATableWithAManifestNeedsNoAbsentHost` is its control.
