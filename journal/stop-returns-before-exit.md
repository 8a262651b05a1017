# `cluster stop` returned before a large node had exited

**Found by** an independent tester (model), operator.

**Symptom.** With 20 GiB resident, the next `cluster start --no-wait` exited with 0, but the new worker found its data directory locked and stayed down.

**Cause.** The command waited until the process no longer had its command line. Linux clears that before it releases the memory, and closes the files afterwards.

**Fix.** It waits until each killed process is gone, or is a zombie without further threads.

**Rejected.** `ProcessHandle.onExit` alone never completes in a container whose first process reaps nothing.

**Test.** `NodeRestartTest.stopWaitsUntilALargeProcessHasClosedItsPorts` failed before.
