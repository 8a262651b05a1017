# `cluster start --foreground` exited with 143 after a complete handover

- **Found by:** an independent tester (model).
- **Symptom:** The manual gives 143 for an incomplete handover of ephemeral workers, but the supervisor always exited with it.
- **Cause:** It stops its workers in a shutdown hook, after which the JVM exits with the signal's code. A worker also installed its handler only after its server had started, so it could join the cluster and then end without a handover.
- **Fix:** The supervisor exits with 0 if all ephemeral workers have exited in time, and its own children with 0. A worker installs the handler before it opens its disk.
- **Cost:** None.
- **Test:** `ForegroundNodesTest.supervisorExitsWithZeroOnceItsEphemeralWorkersHaveHandedOver` fails with the earlier code. In a run, the supervisor exited with 143 before and with 0 after. The worker's interval of milliseconds has no test.

A signal before the JVM has reached that handler still gives 143. Such a worker has not contacted the cluster and has handed over nothing, so 0 would be wrong if its disk has blocks. The launch script cannot defer the signal, since a JVM installs no handler for one that it inherits as ignored.
