# An attempt after an OutOfMemoryError repeated the first

- **Found by:** independent testers (models), and a design review (model).
- **Symptom:** The second attempt failed like the first. An election forgot the first error, and errors after a takeover were retried without a limit.
- **Cause:** Isolation only disabled reassignment, and existed only in the memory of the leader.
- **Fix:** The job's record and each assignment count the errors. After one, workers run half as many tasks at once, a graph job keeps no caches, and its heap is spread evenly. From the fourth, an error after a takeover suspends the job unless the attempt has committed a round.
- **Cost:** The job stays slower until it ends. A new leader still runs a suspended job once.
- **Test:** `OutOfMemoryScenarioTest.aNewLeaderDoesNotRepeatTheAttemptThatRanOutOfMemory`, `errorsAfterTakeoversSuspendAJobWithoutProgress`, `WorkerMemoryTest.anAttemptAfterAnOutOfMemoryErrorHasNoCopiesAndHalfOfTheThreads`.
