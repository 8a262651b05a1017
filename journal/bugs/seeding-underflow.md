# One huge value made seeding take a round for each centroid

**Found by** an independent tester (model), as a lead.

**Symptom.** With one value of -3.4e38 among ordinary points, k-means was still seeding after 153 rounds. No result was wrong.

**Cause.** Float32 distances are scaled by the largest coordinate, so those between ordinary points underflowed to 0. Every candidate after the first then looked like a duplicate.

**Fix.** A scaled distance below 2^-100 is computed again in float64.

**Cost.** An input whose magnitudes span more than about 2^100 gets other seeds than before.

**Test.** `KMeansTest.seedingTakesFewRoundsBesideAHugeValue` failed before.
