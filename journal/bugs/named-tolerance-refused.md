# The tolerance that an error named was refused too

- **Found by:** a developer (model), [in a test](reimport-rejects-tolerance.md).
- **Symptom:** The error named 8.0e-13, and with that value 1.2e-12.
- **Cause:** The runtime also calls `reduceGlobal` for estimates, whose totals understate the depth of the sums. The first estimate raised the error.
- **Fix:** If the job rejects an estimate, its bound is 0, which starts an exact round. Only that round's error ends the job.
- **Cost:** Such a job fails one exact round later.
- **Not chosen:** Naming the limit for the greatest possible depth, which is several times too high on a small cluster.
- **Test:** `RecomputeToleranceScenarioTest` followed the errors until a run completed. It now follows one, and failed before.
