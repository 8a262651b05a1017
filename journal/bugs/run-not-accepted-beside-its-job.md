# A repeated `run` exited with 3 beside its unfinished job

**Found by** a developer (model), by reading, and then reproduced on real processes.

**Symptom.** The coordinator stopped after a repeated `run` had listed the jobs. The command exited with 3, "certainly not accepted", although it had seen its running job.

**Cause.** Only listings and lookups knew the unfinished job. The requests for datasets, for workers and for the second list of jobs did not, nor did the requests of an earlier step.

**Fix.** `RunCommand` turns `UNAVAILABLE` and `UNAUTHENTICATED` into `OUTCOME_UNKNOWN` if the failed step or a later one had an unfinished job. A refusal keeps exit code 3.
So does a failure of the first request: the command has then seen no job and submitted nothing, like a keyed command on an unreachable cluster.

**Cost.** The unfinished job may be another night's job of that step. The exit code is then 4 where 3 would have been true.

**Test.** `RunCommandTest.aFailedRequestBesideAnUnfinishedJobIsAnUnknownOutcome` failed before.
