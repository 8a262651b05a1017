# An export that was overtaken while it ran outranked a later output

- **Found by:** an independent tester (model), output generations.
- **Symptom:** an export through a link overtook a running one. That one resumed from a backup, and published a higher `_GENERATION` than a later output whose machines were down.
- **Cause:** [the earlier fix](overtaken-export-generation.md) ended the new range at the overtaken attempt's id. An export submitted after that attempt began is above it, so the range was empty and later attempts used their ids.
- **Fix:** the range ends at the id counter's value when the conflict is committed. That is above every reserved generation, and no later attempt's id is below it.
- **Cost:** no format changes. No released log has reserved generations, so those replay as before.
- **Test:** `RestoredExportScenarioTest.aLaterOutputKeepsAHigherGenerationThanAnExportThatWasOvertakenWhileItRan` failed before.
