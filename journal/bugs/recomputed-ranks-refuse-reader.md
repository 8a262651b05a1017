# A run that clusters its own ranks cannot be repeated once its results are gone

**Found by** an independent tester (model), clients.

**Symptom.** A run had PageRank and k-means on its ranks, both with outputs on the workers. After both jobs were deleted, a repeat replaced the ranks and exited with 2: the clusters' output "already exists".

**Cause.** `ExportTarget.describeResult` counts recomputed ranks as the same input, although they are equal only within their tolerance. `hasSameResult` then requires the reader's `inertia` within 1e-9.

**Fix.** A repeat [keeps the ranks](../repeat-identity.md) if all their parts exist.

**Failed attempt.** Comparing the ranks by content, as [for a glob](glob-of-earlier-step-breaks-repeat.md). With 100,000 edges on the same two workers, the repeat was refused with both `--sync` values.
The reader's input therefore changes. Keeping its output [gave wrong labels](recomputed-ranks-reordered-rows.md), and replacing it would change confirmed clusters without `--overwrite`.

**Test.** `RepeatedExportTest.clusteredRanksAreKeptAfterTheirJobIsDeleted` failed before. To be deterministic, it varies the ranks by a warm start that the key omits, instead of by timing.
