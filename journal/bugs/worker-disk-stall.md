# One worker's stalled disk blocked an import

**Found by:** an independent tester (model), durability, with `fsfreeze`. The job hung while every worker was `UP`.

**Cause.** Blocked writes filled the disk pool, and heartbeats continued.

**Fix.** When the probe has taken 40 s, the worker blocks its event loop until the write ends. To the cluster that is a pause, which it already tolerates. The watchdog counts its own ticks, so a pause of the process is no stall.

**Rejected or wrong.** Exiting was the proposal. But one overloaded disk would then end all of a machine's workers, and without a supervisor nothing restarts them.

**Cost.** A job waits up to about 60 s before it continues without the worker. No alarm was raised among 200 workers and 3 coordinators on 4 cores, during their start, 55 s of synced writes and busy loops, and a 55 s pause of all nodes.

**Test:** `DiskWatchdogTest`. No test in the project freezes a real file system, which needs a loop device and about 80 s.
