# A replaced copy with another k refused Python's warm start

**Found by** an independent tester (model), membership.

**Symptom.** The client had a download with k=3, which an export on the workers with k=5 had replaced. A warm start with k=5 raised `INVALID_INPUT`.

**Cause.** `define_kmeans` checked the shape of the client's copy before `_refresh_centroids` could replace it.

**Fix.** `CentroidSource` records the shape, and the submission checks the centroids that it selects.

**Cost.** For a local output with another k, the error comes from the submission, after one lookup, instead of from `define_kmeans`.

**Test.** `test_warm_start_checks_the_shape_of_the_latest_export` failed before.
