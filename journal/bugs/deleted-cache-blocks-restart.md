# A supervisor could not restart a worker without its JVM cache

**Found by** an independent tester (model), operator.

**Symptom.** After `cds` was deleted, `--foreground` restarted a worker every 5 s, and its JVM exited for lack of `worker.options`.

**Cause.** The launch script checks the cache once, and the supervisor kept that choice.

**Fix.** Each launch uses the cache only if its option file exists.

**Failed attempt.** The first version also required `vector.jar` beside that file. The training run keeps them in different directories, so no cache could be created. The tester's script showed that, and `bin/check-package` now requires the caches.

**Test.** `NodeRestartTest.aWorkerStartsAfterItsCacheWasDeleted` failed before.
