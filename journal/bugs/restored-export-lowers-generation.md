# A restored export published a generation below the one that it replaced

- **Found by:** independent tester (model), core. [Reserved generations](restored-export-generation.md) (c5d33b4b) caused it.
- **Symptom:** a backup had an unfinished repeat of an export with `on-workers`, which completed in the lost history. After the restore, one of three machines started late. The resumed export completed, but the highest generation had 148,542 of 300,000 rows.
- **Cause:** the coordinator compared a reserved generation only with its metadata, which lacks the lost history. The running machines replaced a higher generation with a lower one, and the late machine kept its part of the higher one. With equal generations, which the simulator produces, a running machine ended with no `_GENERATION` at all.
- **Fix:** the first checkpoint also ends the attempt if a worker has observed an equal or higher generation on its disk. The export skips its range up to that generation, and uses attempt ids if none remains. An attempt without a reserved generation is not checked, so another cluster's generation above every attempt id causes one restart and no loop.
- **Rejected, not built:** always releasing the range. An export that replaces only its own run of the lost history would then exceed a later output on machines that are down.
- **Cost:** such an export writes its parts once more. No format changes, and no released log entry has a reserved generation.
- **Limits**, from reading the code, both as before c5d33b4b:
  - A generation above every attempt id is still replaced by a lower one.
  - An export that replaces a generation beyond its range uses an attempt id, which also exceeds a still later output that is entirely on machines that are down.
- **Tests:** `RestoredExportScenarioTest.aRestoredExportExceedsTheGenerationThatItReplaces` and `aRestoredExportThatReplacesItsOwnGenerationStaysBelowALaterOutput` failed before.
