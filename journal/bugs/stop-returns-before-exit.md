# `cluster stop` returned before a large node had exited

**Found by** an independent tester (model), operator.

**Symptom.** With 20 GiB resident, the next `cluster start --no-wait` exited with 0, but the new worker found its data directory locked and stayed down.

**Cause.** The command waited until the process no longer had its command line. Linux clears that before it releases the memory, and closes the files afterwards.

**Fix.** It waits until each killed process is gone, or is a zombie without further threads.

**Regression.** That wait had no timeout, and another tester (model) saw it hang on a frozen file system, where a killed thread cannot exit. After 30 s the command now names the process and goes on, so that the machine's other nodes can start. `NodeRestartTest.theWaitForAProcessThatCannotExitEnds` failed before.

**Rejected.** `ProcessHandle.onExit` alone never completes in a container whose first process reaps nothing.

**Test.** `NodeRestartTest.stopWaitsUntilALargeProcessHasClosedItsPorts` failed before.
