# An overtaken export published a higher generation than a later output

- **Found by:** a developer (model), as a limit of [reserved generations](restored-export-generation.md).
- **Symptom:** an export resumed from a backup and met a generation above its range, from an export through a link or a repeat in the lost history. It then published a higher `_GENERATION` than a later output whose machines were down.
- **Cause:** it went on with attempt ids, which exceed every id of the lost history.
- **Fix:** it continues directly above the conflicting generation. That is in the range of the export that it replaces, and so below every later submission.
  Two exports can now draw one generation, so the first checkpoint also treats an equal recorded generation as a conflict.
- **Rejected, not built:** a new range for every waiting export at each submission, since a long queue would put the id counter minutes ahead of the clock.
- **Cost, not measured:** an export that draws an equal generation writes its parts once more. No released log has reserved generations, so those replay as before.
- **Tests:** `RestoredExportScenarioTest.aLaterOutputKeepsAHigherGenerationThanAnOvertakenExport` and the repeated case of `aRestoredExportThatReplacesItsOwnGenerationStaysBelowALaterOutput` failed before. `GenerationRangeScenarioTest.anAttemptRestartsIfAnotherExportHasPublishedAnEqualGeneration` forces an equal generation.
