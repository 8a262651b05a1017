# An accepted k-means with ids waited for memory without end

**Found by** an independent tester (model), core. It is a remainder of [string-ids-last-round-memory.md](string-ids-last-round-memory.md).

**Symptom.** 6.4 million points with integer ids on two `192m` workers, 95% of what admission allows, ran out of memory twice in the last round.

**Cause.** Admission counts 36 bytes a point with or without ids. With ids, a worker retained 16 bytes of result a point instead of 4, and encoded blocks of 16 MiB beside them, whatever its size.

**Fix.** `RetainedPart` leaves integer ids in their block too, and stores labels in 32 bits. A result block closes at 1/64 of the worker's memory, if that is below 16 MiB. Counting ids at admission would refuse jobs that can run.

**Cost.** The last round decodes integer ids three times instead of once, and workers with a heap below 1 GiB write more blocks. Not timed.

**Test.** `RetainedPartTest.releasesTheIntegerIdsAnd64BitLabelsOfATable` failed before. The block size has no test of its own. On real processes the first case completes, as do 5.2 million points (99% of the limit) on `160m` workers: three with integer ids, and two or three with URLs.
