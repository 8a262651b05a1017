# Disk reservations were lost at an election, and omitted jobs on stored datasets

- **Found by:** a developer (model), from reading the code.
- **Symptom:** two jobs were accepted although the disks held only one of their results.
- **Cause:** [reservations](accepted-inputs-fill-disks.md) were only in the leader's memory, and only an import made one. A new leader also skipped the check of an import that its predecessor had listed.
- **Fix:** a job's reservation is computed from its replicated record, less the blocks that it has committed. An import that spans an election checks its result against the current free space. A job on a stored dataset waits, before its first checkpoint, until it fits beside the earlier jobs. No log entry changed.
- **Rejected:** refusing that job, since a queue of jobs on one dataset may fit one after the other. Waiting for later jobs too could be circular, because they yield memory and running slots to earlier ones.
- **Cost:** on nearly full disks such jobs run in turn, and an import beside them can be refused. Results of ended jobs stay, so a job that starts after its wait can still have to wait for free space.
- **Test:** `DiskShortageScenarioTest.aReservationOfARunningJobSurvivesAnElection` and `aJobOnADatasetWaitsUntilItsResultFitsBesideEarlierJobs` failed before. An election during the import has no test of its own.
