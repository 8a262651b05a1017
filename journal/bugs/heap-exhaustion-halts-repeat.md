# Halts on an exhausted heap repeated for ever

- **Found by:** the developers (models), while testing [out-of-memory errors](../out-of-memory.md).
- **Symptom:** an `OutOfMemoryError` on the event loop halts the worker. Its partitions loaded the others, which halted too, and a supervisor's restart repeated this. No data was lost and no answer was wrong.
- **Cause:** the halt is deliberate, since protocol state may be half updated. The leader saw only a crash, so it neither isolated nor suspended the job.
- **Fix:** a worker keeps its list of attempts encoded, and the file `halt-report` open. The halt writes one to the other without allocating. The next process sends the report in its heartbeats, and the leader counts it as an out-of-memory error of those attempts: the job is isolated, and then suspended or failed. A kill or any other fatal error leaves no report, so it cannot cause a false alarm.
- **Three details:** a report arrives late, so it takes effect only when the stage needs a new attempt, and a job that continues on the survivors is not stopped for it. A restarted worker normally resumes a suspended job, so one that follows a halt must not. The survivors may fail in a smaller attempt before the first report arrives, so the largest failed capacity counts; otherwise each returning worker would resume the job.
- **Rejected, not built:** counting crashes without a commit would also suspend healthy jobs during ordinary faults.
- **Limits:** a new leader learns by running the job again. A kill by the kernel's out-of-memory killer looks like any other kill. A process that collects garbage for ever without an error never halts; it is declared down.
- **Cost:** 4 KiB in each worker's data directory, and one small encoding for each directive.
- **Tests:** `MemoryShortageScenarioTest`: `aJobThatHaltsEveryWorkerIsSuspended`, `aJobThatHaltsOneWorkerAfterAnotherIsSuspended`, and against false alarms `aJobCompletesAfterRepeatedOrdinaryCrashes` and `aJobCompletesAfterOneHaltOfEveryWorker`. The first of these used to model a halt as a plain kill, which no leader could tell from the third. `HaltFileTest` halts a real process whose heap stays full.
