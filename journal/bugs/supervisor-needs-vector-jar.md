# A supervisor could not restart workers after `vector.jar` was deleted

- **Found by:** a reader (model) of the code, as a lead.
- **Symptom:** The launcher passed a boot class path without the Vector API.
- **Cause:** It checked only `worker.options`, which names that jar.
- **Fix:** It checks both files, and otherwise uses the JDK's module.
- **Cost:** None.
- **Test:** `NodeRestartTest.aWorkerStartsAfterOnlyItsVectorJarWasDeleted` failed before.

The first form of this check broke the recording of the caches, whose options lie in another directory than `vector.jar`. `bin/check-package` showed it, and the training now has a link to that file.
