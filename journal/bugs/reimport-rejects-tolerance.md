# A short outage failed an accepted PageRank, because its new import rejected its tolerance

- **Found by:** independent tester (model), on real processes.
- **Symptom:** Four of six workers stopped, and the job failed with `INVALID_INPUT`: "tolerance is 1.1E-11, but float64 can certify only 1.6e-11". No disk was lost.
- **Cause:** An import on fewer workers has larger partitions, and so a larger rounding margin. The job forgot its earlier import when the new one committed, before the iteration had run on it.
- **Fix:** A graph job keeps its earlier stages until it commits a round on the new dataset. A failure before that ends only the recomputation, and the job waits for the holders.
- **Cost:** The available earlier blocks stay on disk until that commit. If the holders return before it, the new import is discarded. If their disks are lost, the failure is `DATA_LOST`, and names the tolerance.
- **Test:** `RecomputeToleranceScenarioTest.aJobReturnsToTheImportThatMeetsItsTolerance`.

A failure after the first committed round still ends the job, even if only the new partitions cause it. No such failure is known.

Two wrong guesses in the test. The tolerance that the first error names can be rejected too (8.0e-13, then 1.2e-12), so the test follows the errors until a run completes.
A vertex with 4,000 in-edges had the same margin on two workers as on eight, since the depth of a sum grows only logarithmically beyond one chunk. One with 1,000 does not.
