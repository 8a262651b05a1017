# A resumed export replaced another job's output

- **Found by:** independent tester (model), clients.
- **Symptom:** An export without `overwrite` resumed after an outage, and replaced a result that was written meanwhile.
- **Cause:** Its checkpoint permitted replacing any output. A keyed retry had the same mistake: it checked the output at its start, and later replaced whatever was there.
- **Fix:** `ReplacementPolicy` tests the `job.json` that is replaced, at the moment of publication.
- **Test:** `ExportStageTest.restartedExportKeepsAnOutputThatAnotherJobHasPublished`, `OutputReplacementTest.aRetryDoesNotReplaceTheOutputOfAThirdJob`.
