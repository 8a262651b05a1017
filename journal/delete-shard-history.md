# Deleting the record of lost disks, listings and clock steps

**Problem.** Since imports need evidence of completeness, nothing read `ShardHistory`, `LossTimeRecorder`, `LostDiskProbe` or `ClockHistory`. They still wrote log entries, up to 4 MiB of each snapshot, and a file on each worker every 30 s. Commit d199325c is the last that has them.

**Replay.** No transition of that state could fail, and no verdict or id read it, so it needs no gate. Its three commands stay in `LogEntry` as opaque fields and change only the state version: an unknown command is an error. Stored manifests and assignments keep their old fields as unknown ones.

**What stays.**

| Part | Why |
|---|---|
| `WorkerSessions.estimateHostClocks`, `LogEntry.millis_by_host` | A new leader dates a job's deadline by several hosts' clocks. `DeadlineScenarioTest` passes unchanged. |
| `LostDisk`, as `HostDisks` with two fields | After a restore, workers report the hosts that they have seen. |
| The files `blocks/clock-*` of 9d369297 | They are empty, at most 18 on a worker, and ignored. Deleting them would keep code for one upgrade. |

**Wrong guess: the probe served only shards.** It also declared down the workers of a replaced machine that still sends heartbeats, although its host name now leads elsewhere. Without that, their unreachable copies would count as replicas and not be repaired. `AddressProbe` now probes a host's other workers when one registers with another disk id. Probing them at every registration would take n² connections when n workers of one host start. A replacement that uses none of the old node ids therefore triggers no probe.

**Wrong guess: a deletion cannot change an unrelated test.** The expected failure for [moves that fill a disk](bugs/moves-fill-last-free-disk.md) began to pass, although the planner was unchanged. Whether the five blocks leave room on the target depends on the schedule.

| Free space of the target, in % of the dataset | 50 | 60 | 70 | 80 | 90 | 100 |
|---|---|---|---|---|---|---|
| Start times, of five, at which the job stays blocked | 5 | 1 | 5 | 1 | 5 | 0 |

The test now uses 90%. With a source that cannot leave its reserve, so that nothing moves, the job completes there.
