# A restore dates an earlier disk replacement to the restore

**Found by** an independent tester (model), operator.

**Symptom.** A machine is replaced under its name after a metadata backup, later shards are written, and the backup is restored.
A job on those complete shards fails with `DATA_LOST`. A `_MANIFEST` or `--accept-lost-shards` lets it run.

**Cause.** The restore discards the record of the loss. `WorkerTransitions.registerWorker` sees the changed disk id again, and `ShardHistory` dates the loss with that entry.

**Rejected designs.** The new disk's creation time is too early if a spare disk was prepared while the old one still received shards.
Its first registration is too early if the machine went back to the old disk in between. Both would hide a real loss.

**Failed attempt, in d0055a00.** Directives carry the position and time of the latest recorded loss in the cluster, the *disk change*. Each worker stores it with its own host and time, and reports it when it registers. A replacement that the lost history had recorded is no later than that history's last change. `LossDating` uses that date if all of these hold:

- The metadata lacks the reported position, and the disk saw it as a member on this host.
- No worker of the host has registered since, as the old disks may have after the restore.
- No worker reports a later change, which may be a return of the old disks. A later report dates the loss anew, and a job on shards waits for all hosts.

Storing every `LostDisk` on the workers was the earlier design. It needs the same three conditions, and files with content.

**Why it was undone.** The old disks return, receive shards and are replaced again while the workers of all other machines are down, and the metadata is restored before any of those starts. The first replacement then dated the loss, which gave a wrong answer where there was a refusal. Every remaining disk is as it would be without that return, so only a refusal of both cases avoids it.

**Tests.** In `RestoredDiskLossScenarioTest`, `shardsThatAreNewerThanAReplacementStayUsableAfterARestore` is expected to fail. `aRestoreDoesNotHideAChangeThatNoOtherHostSaw` failed with the attempt.
`aRestoreDoesNotHideAChangeThatTheSpareDisksMissed` and `aRestoreDoesNotHideASecondChangeToTheSameDisks` cover the losses that the other designs would hide.
