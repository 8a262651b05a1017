# Over 1 GiB of ids on a worker failed k-means

**Found by** an independent tester (model), k-means and custom jobs.

**Symptom.** "A block of 1172211776 bytes exceeds the limit", after all rounds.

**Cause.** `Checkpointer` divided results into blocks by their values alone.

**Fix.** Both runtimes size a part with its ids (`RetainedPart.estimateBytes`). A block closes once it has 16 MiB.

**Attempts.** Closing a block before the part that exceeds the size left tiny blocks beside each large part, which `ExactRoundLimitsTest` caught.

**Test.** `StringIdMemoryTest`, whose heaps cannot hold an undivided block.
