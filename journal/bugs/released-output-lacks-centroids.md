# An earlier release's output was a warm start on only one machine

**Found by** an independent tester (model), upgrades.

**Symptom.** `kmeans --warm-start` of an output that 637f048 wrote on the workers was refused on each machine without its `centroids`.

**Cause.** That release wrote no `_GENERATION`, so the lookup ignored its outputs. Python also required a `centroids.npy`, which neither release wrote on the workers.

**Fix.** For the lookup, a `job.json` without `centroids.npy` marks such an output, and its `endTime` orders the copies. Python leaves missing centroids to the lookup.

**Cost.** Python reports missing centroids at the submission instead of in `define_kmeans`.

As an input, such a table is [proved complete by its row count](released-table-refused-as-input.md).

**Tests.** `OutputLookupScenarioTest.readsTheLatestOutputOfAReleaseWithoutGenerations` failed before. `test_warm_start_takes_missing_centroids_from_the_workers` covers Python.
