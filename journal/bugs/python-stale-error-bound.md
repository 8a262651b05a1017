# Python returned the bound from before a recomputation

- **Found by:** an independent tester (model).
- **Symptom:** For an output that the client could not see, `output.job` had an `errorBound` of 4.1e-13, while the recomputed ranks had an error of 3.4e-11. `job.json` was right, and the tolerance held.
- **Cause:** The client kept the status from before the export, during which the result was recomputed. No release had this.
- **Fix:** It reads the status again.
- **Cost:** One request.
- **Test:** `test_hidden_output_has_the_status_from_after_its_export`.
