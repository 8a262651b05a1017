# k-means with string ids ran out of memory in its last round

**Found by** an independent tester (model), k-means and custom jobs.

**Symptom.** 3 million URLs on three `256m` workers: accepted, all rounds computed, then two `OutOfMemoryError`s.

**Cause.** Each slice's result held a heap copy of its ids until the attempt ended, and encoding copied all of them twice more.

**Fix.** `RetainedPart` drops ids that equal the partition's own, and decodes them from its block again when their result block is encoded. The heap holds one result block at a time.

**Attempts.** Counting ids at admission was rejected, since it would refuse jobs that can run.

**Cost.** The last round decodes string ids three times instead of once. Not timed.

**Test.** `StringIdMemoryTest` has 390 MB of ids on two `256m` workers, and failed before.
