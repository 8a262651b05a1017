# Quantization failed a correct job

- **Found by:** independent tester (model), graph jobs.
- **Symptom:** a contraction with only non-negative terms failed with "the invalid value -9.09E-12".
- **Cause:** a quantized contribution is rounded to the nearest step, which can be below zero. The snapshot blamed the job.
- **Fix:** an approximate sweep keeps a vertex's value if its update is invalid, and reports that. All further steps of the attempt are exact,
  so the job converges, and an invalid value that it computes itself still fails it.
- **Not chosen:** rounding toward the held value protects only a lower limit of 0, and not from prefix sums.
  Dropping the snapshot leaves negative values, which approach 0 from below.
- **Cost:** one `isValidValue` call for each update. A job with a rejected update sends lossless versions from then on. PageRank's updates are always valid.
  `bin/benchmark sweep --edges-per-core 10000000` on two cores of a busy machine, alternately: 1.79, 1.94 and 2.19 ns an edge before, and 1.96, 1.97 and 2.26 after.
- **Test:** `CustomJobContractTest.quantizationProducesNoInvalidValue`, which failed before the fix, and `invalidSolutionOfContractionFailsJob`.
