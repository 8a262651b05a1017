# A job whose last round had another row length failed only on a cluster

**Found by** an independent tester (model), core.

**Symptom.** A job without a cache summed three values under a key in its iterations, and one in its last round. `SequentialRunner` completed. The cluster ran every iteration, and then failed with "cannot add 1 values to a row of length 3".

**Cause.** `BatchPublisher` gave the last round the zeroed table of the previous iteration. It excluded only the tables of initialization rounds from reuse.

**Fix.** A table passes only from an iteration to an iteration.

**Cost.** A worker allocates the rows of one more table for each job. It was not measured.

**Test.** `ExactRoundLimitsTest.lastRoundHasItsOwnRowLength` failed before, with a shorter and a longer row.
