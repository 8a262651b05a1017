# Two imports filled the disks, and both hung

- **Found by:** independent tester (model), durability.
- **Symptom:** two imports that each fitted were both unaccepted after 75 s.
- **Cause:** each was checked alone, and the leader never learned that a write kept failing.
- **Fix:** workers report the length of a block that they cannot write. If fewer than two failure domains have that much space for 35 s, `DiskShortagePolicy` makes one job release its unfinished blocks. It refuses the latest unaccepted job, restarts a job on workers that have space, or lets accepted jobs take turns.
- **Other options:** reservations cannot cover other programs' files or wrong estimates. Stopping every blocked accepted job would discard work that only needs an operator to delete a file.
- **Cost:** a new heartbeat field. The refusal takes 35 s, which exceeds the 30 s interval of garbage collection. Accepted jobs that take turns repeat their work since the last checkpoint.
- **Test:** `DiskShortageScenarioTest.theLaterOfTwoImportsThatFillTheDisksIsRefused`, `anAcceptedJobWaitsAndMovesToWorkersWithSpace` and `blockedAcceptedJobsTakeTurnsAndResumeWhenSpaceIsFreed`.
