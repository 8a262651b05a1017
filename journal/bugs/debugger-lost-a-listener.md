# A worker of `PartialPublishTest` sometimes never started

**Found by** CI, in one run on a loaded machine.

**Symptom.** The eighth worker ran for four minutes without a log line or a lock on its data directory. Both tests timed out before their first job.

**Cause.** The fault was in the test's `WorkerDebugger`. It started each worker's accept loop while it still added listeners for the others, but the JDK's
`GenericListeningConnector` keeps them in a plain `HashMap`, in which all keys collide. A lookup during the resize at the ninth entry missed, `accept` threw
"Already listening", and the loop ended. That worker's JVM then waited for the debugger's handshake for ever. Only this test has more than eight workers.

**Wrong guess.** A deadlock between the class initializers that `ClassPreloading` runs in parallel. These workers see one processor, and preload nothing.

**Fix.** All listeners exist before the first loop starts.

**Evidence.** A program with the same calls and 17 listeners lost 154 loops in 1,500 repetitions with the old order, and none with the new one.
