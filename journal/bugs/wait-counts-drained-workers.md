# `cluster wait` counted drained workers

**Found by** an independent tester (model), operator.

**Symptom.** It exited with 0 while the cluster refused jobs, and before the replacements of drained workers had joined.

**Cause.** `StaggerClient.waitForWorkers` counted every state but `DOWN`.

**Fix.** It counts only `UP`.

**Wrong guess.** A developer (model) first dismissed this lead, since a drained worker is running.

**Test.** `StaggerClientTest.waitForWorkersCountsOnlyThoseThatTakeWork` failed before.
