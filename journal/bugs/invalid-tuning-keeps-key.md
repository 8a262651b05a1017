# A graph job with an invalid tuning value kept its idempotency key

- **Found by:** an independent tester (model).
- **Symptom:** `pagerank --tuning group-rounds=0` was accepted, and failed after its whole import. The corrected command with the same key repeated the old error.
- **Cause:** The import checked the names of all switches, but only the iteration parsed the values of five of them.
- **Fix:** `AlgorithmLoader.checkBuiltInGraphJob` parses those five before the import, with the functions that the iteration uses.
- **Cost:** Five lookups per import attempt. Nothing was timed.
- **What remains:** A job on a stored dataset or from a jar is still accepted first. So is `--tolerance 1e-18`, which only the iteration compares with the rounding limit. No fix was tried for these.
- **Test:** The five cases of `SubmissionScenarioTest.aGraphJobWithAnInvalidTuningValueIsNotAccepted` failed before.
