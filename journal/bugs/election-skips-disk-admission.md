# A job that exceeded the disks was accepted after an election

**Found by** an independent tester (model), core.

**Symptom.** Within 10 s of the crash of the leader's machine, a job on a stored dataset was accepted although its result did not fit. It then waited for space.

**Cause.** One worker that had not answered the new leader turned the disk check off.

**Fix.** Until all have answered or are down, such a job is accepted only if it fits on those that have. Otherwise the reply is `UNAVAILABLE`, which the clients retry.

**Rejected.** A refusal could be false. Holding the request would exceed the client's response timeout of 4 s.

**Wrong guess.** The first test cut the worker's power, and missed the trigger. It now pauses the worker.

**Test.** `FreeSpaceScenarioTest.aJobThatExceedsTheDisksIsNotAcceptedWhileAWorkerIsSilentAfterAnElection` failed before.
