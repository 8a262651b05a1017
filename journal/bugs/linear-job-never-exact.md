# A linear job never reached a tolerance of 0

- **Found by:** independent tester (model), graph jobs.
- **Symptom:** a custom job that completed at the default tolerance ran until its deadline once it declared `isLinear`.
- **Cause:** sweeps took contributions from prefix sums, and the certificate adds them directly, so the two have different fixed points.
  The backoff of acceleration turned off neither prefix sums nor quantization. A tolerance of 1e-18 hung too.
- **Fix:** `Convergence.isApproximate` decides for both. Steps in which acceleration backs off are exact, and round as the certificate does.
  With a tolerance of 0, all steps are exact and none is accelerated.
- **Not chosen:** accelerating at a tolerance of 0 and finishing with exact steps. By reasoning, not by experiment: predictions leave errors of both signs,
  and a cycle across partitions can then alternate between two roundings for ever, where plain updates are monotone.
- **Cost:** `isLinear` and `isContraction` gain nothing at a tolerance of 0. Backoff steps, which begin after the second stall, send lossless versions.
  Simulated PageRank on 9 workers and 8 graphs of 10,000 vertices took the same rounds and bytes as before at damping 0.85.
  At 0.99 it took 636 rounds instead of 660 for 1e-6, and 876 instead of 936 for 1e-9, with 1 to 2% fewer bytes.
- **Test:** `CustomJobContractTest.linearJobCompletesWithToleranceBelowRoundingError`, whose four cases failed before the fix.
