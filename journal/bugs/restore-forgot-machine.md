# A metadata restore forgot a machine with shards

**Found by** an independent tester (model), operator's tools.

**Symptom.** A machine joined after the backup and was down at the restore. The next job completed on 40,000 of 60,000 edges.

**Cause.** Only the coordinators stored which hosts exist.

**Fix.** Each worker stores the 8 hosts that follow its own by name, each with one disk id, as empty files beside its blocks. After a rollback it sends them with its registration.
A host that the metadata has neither as a member nor as removed or lost counts as a lost disk until that disk returns.
Counting every rollback as a loss was rejected, because it refuses all older shards after a restore that lost no machine.

**Limits.** The restore dates the loss. A machine that joined and was removed after the backup is therefore named for all input that is older than the restore.
Listings that are newer than the backup are gone, so their files count as never listed.

**Tests.** In `LostShardScenarioTest`, `aRestoreDoesNotForgetAMachineThatJoinedAfterTheBackup` failed before, and
`aRestoreIgnoresAMachineThatWasRemovedBeforeTheBackup` guards valid input.
