# Overlapping exports on the workers deleted the output

- **Found by:** independent tester (model), clients.
- **Symptom:** Two exports to one path both succeeded, and some machines had no output.
- **Cause:** A lower generation replaced a higher one, and was then deleted as stale.
- **Fix:** Exports to one location run in the order of submission. For other spellings of a path, the commit before publication is rejected while another export publishes there or has published a higher generation. A worker does not replace a higher generation that appeared during its attempt.
- **Other options:** Refusing every higher generation would refuse valid work: another cluster, such as a `--local` one, numbers independently.
- **Cost:** A second export to one location waits. The new rule applies only to commits with `checks_output_order`, so stored logs replay unchanged.
- **Test:** `OverlappingExportScenarioTest.overlappingExportsOnWorkersLeaveOneWholeOutput`.
