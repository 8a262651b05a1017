# A job just within its tolerance never completed

- **Found by:** independent tester (model), graph jobs.
- **Symptom:** a custom job whose bound settled at 9.99e-7 under a tolerance of 1e-6 ran until its deadline, without checkpoints.
- **Cause:** a final snapshot needed 1.2 x estimate x rate within the tolerance, and the rate is 1 at a fixed point.
  A checkpoint would have certified the job, but checkpoints were skipped "near the end".
- **Fix:** the margin applies only to the predicted decrease, so an estimate within the tolerance always gets a snapshot.
  A checkpoint is skipped only after a step that lowered the estimate. The certificate is unchanged.
- **Cost:** a job whose rate is above 1/1.2 can take its final snapshot earlier. Not timed.
- **Test:** `CustomJobContractTest.completesWhenErrorBoundSettlesJustWithinTolerance`, which failed before the fix.
