# A job without memory estimates was not accepted before its first commit

- **Found by:** a developer (model).
- **Symptom:** `--detach` blocked for 220 s for a custom exact-round job that kept both default estimates.
- **Cause:** acceptance waits for a worker's report of the model's size, and the leader took a size of 0 for no report.
- **Fix:** `AttemptReport.model_bytes` has explicit presence. The stored log is unchanged.
- **Cost:** none.
- **Test:** `CustomJobIsolationTest.aJobWithoutMemoryEstimatesIsAcceptedBeforeItsFirstRoundEnds` failed before.
