# A typing mistake in one `node.properties` ended all nodes of its machine

**Found by** an independent tester (model), operator tools, on the fix of [one-node-directory-ends-supervisor.md](one-node-directory-ends-supervisor.md).

**Symptom.** With `worker-memory=400mb` for one worker, `cluster start --foreground` exited when it restarted that worker.

**Cause.** Only I/O errors counted as one node's failure, and an invalid setting is a `StaggerException`.

**First attempt.** Catching that exception missed the `IllegalArgumentException` for a malformed `\u` escape, as a second tester showed.

**Fix.** The launcher reports any exception for that node. The supervisor also survives an invalid `machine.properties`.

**Test.** `ForegroundNodesTest.supervisorContinuesDespiteInvalidNodeProperties` failed before.
