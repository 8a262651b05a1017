# Extreme weights failed an accepted PageRank

**Found by** an independent tester (model), as a lead.

**Symptom.** Out-weights that sum to less than 1e-200 or more than 1e200 failed the job, with the vertex's id. No result was wrong.

**Cause.** A vertex sends its rank divided by that sum, and the kernel multiplies by the stored weight. The limit keeps the quotient far from overflow and underflow, on which the error bound relies.

**Fix.** A job can replace a partition's weights through the new `FixedPointJob.transformWeights`. `PartitionStore` applies it wherever it loads or decodes edges, so the kernels and the acceleration need no change, and the stored graph stays as it is.
If a partition has a positive weight outside 2^-64 to 2^64, PageRank multiplies each source's weights by the power of two that brings the greatest near 1. Other partitions keep their array.
These bounds also keep the float32 factors of `GatheredSystem` finite, which the old limit did not.

**The certificate.** A power of two changes no ratio and no rounding. The exception is a weight below 2^-1022 of its source's greatest, whose transition probability changes by at most 2^-1075. The rounding margin is above 2^-45.

**Cost.** One more sequential pass over the weights at each load, and a transient copy of a rescaled partition's weights. Neither was timed. The range check stays in `PageRankProgram`, for a jar that delegates to it without forwarding the new method.

**Elsewhere.** The reference behind `verify pagerank` overflowed in the same way, and now rescales too.

**Short fixes, rejected by reading the code.**

| Option | Why it is unsound |
|---|---|
| Widen or drop the limit | It would pass the test's 1e-250, but not every finite weight: 0.85 / 5e-324 is infinite, and so is the sum of two weights of 1e308. Near 1e308, a rank over the sum is subnormal, which the error bound does not cover. |
| Rescale `partition.weights()` in `PageRankProgram` | The array belongs to the worker, whose kernels and acceleration read it. It is no copy for the program. |
| Rescale in the import | `sssp` on the stored graph would give other distances, and existing graphs would stay as they are. |

**Test.** These failed before: `JobArgumentsTest.pageRankAcceptsEveryFiniteWeight`, `PageRankReferenceTest.followsWeightsOfAnyScale`, and `GraphAlgorithmsTest.ranksDoNotDependOnTheScaleOfOutWeights`. The last requires the ranks and the bound of the unscaled graph, bit for bit, for scales from 2^-1074 to 2^1021 and with a lost worker.
On processes, 20,000 vertices with weights from 5e-324 to 1.4e308 had an L1 error of 8.1e-8 under a bound of 4.4e-7.
