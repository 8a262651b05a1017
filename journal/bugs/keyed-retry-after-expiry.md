# A repeated keyed call failed for ever once its result had expired

**Found by** an independent tester (model), clients.

**Symptom.** After 20 later exports, `run_job` and a command with `--idempotency-key` gave `NOT_FOUND` on every retry.

**Cause.** [The fix for `run`](run-after-expiry.md) was only in `RunStep`.

**Fix.** Both continue with `KEY/2`, then `KEY/3`. A command may replace the output of any of those attempts. It does not return an existing output instead, since `job.json` does not prove that the parts are there.

**Cost.** The repeat recomputes the result, so it needs its input.

**Test.** `test_repeated_call_runs_again_after_its_result_has_expired` and `RepeatedCommandTest.runRecomputesAnExpiredResultWhoseOutputIsDamaged` failed before.
