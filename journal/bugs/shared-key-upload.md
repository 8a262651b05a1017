# Concurrent callers with one key got `NOT_FOUND`

**Found by** an independent tester (model), clients and connectors.

**Symptom.** If the input needed an upload, 2 of 60 calls failed.

**Cause.** One caller deletes the job that no worker could read, while another polls it.

**Fix.** The client no longer deletes that job, since the next submission replaces it in one step. A caller whose job vanishes submits again if its key has another job, and so attaches to that. So does one whose job fails for a location that it has uploaded.

**Attempts.** The first fix had only the first rule, and the reproduction then gave `FAILED`: an upload had attached to another caller's job without one. The second resubmitted after any `NOT_FOUND`, and an independent tester (model) showed that this revived a job that had been cancelled and deleted; `aDeletedJobIsNotSubmittedAgain` covers it.

**Test.** `ReplacedJobTest` failed before.
