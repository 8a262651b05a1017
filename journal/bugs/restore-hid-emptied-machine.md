# A metadata restore hid a machine that came back empty

**Found by** an independent tester (model), core, in the fix of [restore-forgot-machine](restore-forgot-machine.md).

**Symptom.** A machine joined after the backup, lost its disk, and returned under its name. After the restore, a job completed on 60,000 of 80,000 edges,
even if it had been refused before the restore.

**Cause.** The coordinators ignored a reported host if any worker of that name was registered. Workers also overwrote a host's disk id with that of its replacement.

**Fix.** Workers store groups of disk ids for each known host. The current members are merged with every group with which they share a disk, and other groups stay, at most 4 for each host.
After a rollback, a group of which the metadata knows no disk counts as lost until one of its own disks returns.

**Cost and limits.** One empty file for each disk of a known host, where there was one for each host. The restore dates the loss.
A worker that was down while all workers of another machine were wiped in turn reports that machine as lost after a restore; `--accept-lost-shards` then runs the job.

**Tests.** In `RestoredDiskLossScenarioTest`, `aRestoreDoesNotHideAnEmptiedMachine` shows the bug, and `aMachineWhoseWorkersWereWipedInTurnKeepsItsShards` guards valid input.
