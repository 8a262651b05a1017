# `verify kmeans` passed wrong cluster sizes and inertia

**Found by** an independent tester (model), inputs.

**Symptom.** Exit code 0 with sizes of zero, or a doubled inertia.

**Cause.** Neither was read.

**Fix.** The sizes must equal the reference's. The inertia must be within 1e-9 of its compensated sum.

**Test.** `VerifyKMeansTest` failed before.
