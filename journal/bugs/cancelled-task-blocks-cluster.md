# A cancelled job's task blocked every later job

**Found by** an independent tester (model), core.

**Symptom.** After a job whose `map` never returned was cancelled, the next job stayed at 0% with all workers `UP`.

**Cause.** A running task kept its thread of the shared pool.

**Fix.** 10 s after its attempt has ended, a task is interrupted, and the pool gets another thread until it returns.

**Attempts.** Halting the worker was rejected: a healthy long task would then end a worker at every restart of its stage.

**Cost.** A task that loops for ever keeps its CPU time and memory until the worker restarts.

**Test.** `CustomJobIsolationTest.aBlockedTaskOfACancelledJobDoesNotBlockTheNext`, whose task ignores interrupts, failed before.
