# The leader's stalled disk stopped the cluster

**Found by:** an independent tester (model), durability, with `fsfreeze`. No election happened in 100 s.

**Cause.** Ratis commits nothing beyond the leader's own flushed index, and its heartbeats need no disk.

**Fix.** When the probe has taken 40 s, a leader with peers steps down, through a transfer of leadership without a successor. If it still leads after 80 s, it halts. The watchdog has its own thread, because a log message can block the event loop.

**Rejected or wrong.** Halting at once could end two of three coordinators that share an overloaded disk.

**Cost.** No entry commits for 40 to 50 s.

**Test:** `StepDownTest`, `DiskWatchdogTest`. No test in the project freezes a real file system.
