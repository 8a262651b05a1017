# `cluster stop` reported a surviving process as stopped

- **Found by:** an independent tester (model).
- **Symptom:** After its timeout of 30 s, the command warned, listed the node as stopped and exited with 0. A repeat reported no node at all. So `cluster stop && cp` could copy the directory of a process that still held it.
- **Cause:** [The timeout](stop-returns-before-exit.md) was added so that the machine's other nodes can start, and was taken for a success. A killed process loses its command line first, so no later command found it. The launcher also waited for its own children without a timeout.
- **Fix:** The other nodes need only that the command returns and kills them all. It now does both, and then exits with 1 and names the survivors. A repeat finds a survivor by its pid file and the kernel's flag `PF_EXITING`, and waits for it without a signal, since the pid may have been reused. Children share the same bounded wait.
- **Cost:** `cluster stop && cluster start` no longer starts the other nodes in this case; `cluster start` by itself does. That start replaces the survivor's pid file, so later stops do not find it.
- **Test:** `SurvivingProcessTest` failed before. Its survivor is a process whose main thread has exited; no file system was frozen, and no test has a child that survives.
