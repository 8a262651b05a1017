# An export without reserved generations outranked a later output

- **Found by:** a developer (model), as a limit of [reserved generations](restored-export-generation.md).
- **Symptom:** an export resumed from a backup while every machine with a later output was down, and published the highest `_GENERATION`. An earlier release had accepted it, or it had made about 20 attempts or more.
- **Cause:** it had no range, or had exhausted it, and so used attempt ids. Every attempt after an election took an arbitrary step of up to 5,000 in a range of 100,000.
- **Fix:** an export of an earlier release gets the ids directly after the last one of that release. This release never allocates them, since its terms start from the clock in microseconds.
  Only the first attempt of a term takes the arbitrary step, which suffices because each restore starts a term, and the step is at most a tenth of the remaining range. 1,000 attempts in a term, and 100 terms, now stay in the range.
- **Cost:** one field in a job. Entries of the earlier releases lack the flag, and replay as before.
- **Open, with proof:** the later output can itself be from an earlier release, which ran on after the backup. Let N be the backup's next id. An earlier attempt of the export can have published N - 1 on a machine that is down, and the lost history can have used N and all that follow.
  No generation is then both higher than the former and lower than the latter. Starting at N without a step would often draw a generation of the lost history, and mix two results. A backup from after the upgrade avoids the case.
- **Tests:** `RestoredExportScenarioTest.aLaterOutputKeepsAHigherGenerationThanAnExportOfAnEarlierRelease` and `GenerationRangeScenarioTest.repeatedAttemptsStayBelowALaterExport` fail without the fix. `aLaterOutputOfAnEarlierReleaseKeepsAHigherGeneration` is expected to fail.
