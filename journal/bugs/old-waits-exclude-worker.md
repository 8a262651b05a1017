# Old waits excluded a worker whose link was slow for a moment

- **Found by:** a developer (model), on 495 separate machines.
- **Symptom:** Workers were excluded for waits of 20 to 54 s, and readmitted seconds later.
- **Cause:** Waits behind other workers' links added up without a bound while the worker passed its link tests. Three slow tests then sufficed.
- **Fix:** A slow link counts only if no test has passed for as long as the limit.
- **Cost:** A link that becomes slow just after a passed test is excluded one limit later, as it would be without earlier waits.
- **Test:** `DegradedWorkerPolicyTest.earlierWaitsDoNotCountAgainstALinkThatHasPassedATest`. With 12 workers, the limit is shorter than three tests, so those attempts showed nothing.

The log of that run was not kept. In a later one, several such workers also had real cuts, so not all of these exclusions were wrong.
