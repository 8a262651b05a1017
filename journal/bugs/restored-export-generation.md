# A restored export published a higher generation than a later output

- **Found by:** a developer (model), as what remained of [an earlier fix](restored-export-on-unaware-workers.md).
- **Symptom:** the backup had an unfinished export with `on-workers`, and a later output of that path was entirely on machines that were still down. The restored export published a higher `_GENERATION` on the others, so readers preferred the older result.
- **Cause:** a generation was the id of an attempt, and the restored export's attempt started last. No running node can tell this from a restart.
- **Fix:** the submission reserves 100,000 ids, from which the export's attempts take their generations. Every later export, also in a lost history, is above that range. Reverting and fencing still have what they need:
  - Each attempt has its own generation, above those of its predecessors, and [other than that of another history](two-histories-share-a-generation.md).
  - The generations at a path increase. An export through a link can overtake a queue. The overtaken attempt then ends at its first checkpoint, before it publishes, and the export goes on [above the other one](overtaken-export-generation.md).
  - A staging directory's name also has the attempt id, so no attempt takes a lost history's directory for its own.
- **Rejected, not built:** the job id as the generation, since two attempts on different machines would form one output with duplicate rows.
- **Cost:** one field in a log entry, two in a job and one in an assignment. Stored entries replay as before. An overtaken export writes its parts once more. Each export advances the id counter by 0.1 s, so a sustained rate above ten a second puts it ahead of the clock, which orders the ids of two histories.
- **Later fixes:** [an export without a range](export-without-reserved-range.md), and [a publication that the lost history interrupted](lost-history-interrupted-publication.md).
- **Tests:** `RestoredExportScenarioTest.aLaterOutputOnHostsThatStartLastKeepsTheHighestGeneration` failed before. `aNewExportAfterTheRestoreExceedsTheGenerationsOfTheLostHistory` and `OverlappingExportScenarioTest.anOvertakenExportPublishesTheHighestGeneration` guard the other orders.
