# Blocked file calls of cancelled jobs stopped every later job

**Found by** a design review (model).

**Symptom.** After four jobs were cancelled whose calls never returned, the next one stayed at 0%. The test blocks while it loads a jar; a hung mount blocks the same threads.

**Cause.** Only [compute tasks](cancelled-task-blocks-cluster.md) got substitute threads. Listing, writing, loading a jar and decoding an assignment share another pool.

**Fix.** Its calls get substitutes too, 10 s after their attempt. They are not interrupted, because a publication must end.

**What remains.** The calls of a running job can fill the pool until it is cancelled, and closing a reader whose read hangs still holds a thread.

**Test.** `CustomJobIsolationTest.blockedFileCallsOfCancelledJobsDoNotBlockTheNext` failed before.
