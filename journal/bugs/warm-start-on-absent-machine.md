# A warm start on a lost machine stopped later nights

**Found by** an independent tester (model), clients.

**Symptom.** Ranks were written on the workers, and one machine died. The next night's input was whole, but its job was refused after 2 minutes.
With the worker removed it failed with `DATA_LOST`, which eb654ef9 had fixed for a warm start that the import reads.

**Cause.** A warm start does not change the answer of a run to a tolerance, but was exempt from only some checks. These remained:

- the wait for an absent machine
- all checks when a join stage reads it, as with a dataset or a teleport vector
- the comparison with the import's checkpoint, when the machine dies during the import
- the rejection of an empty input, when the machine had all the ranks

**Fix.** None of these, nor a manifest's missing files, apply to a warm start that a lost or absent machine may have left partial.
Such a listing is not recorded, since it would hide the loss from a job that needs all the ranks.
A checkpoint of an earlier release, which covers the warm start, still matches unchanged files.

**Cost.** A machine that is only paused no longer delays the job, which may then need more rounds.

**Tests.** `aWarmStartFromBeforeTheLossIsUsed`, `aWarmStartMayHaveLostAllItsShards` and `aWarmStartMayLoseAShardDuringTheImport` in
`LostShardScenarioTest` failed before. The first includes the case of `aWarmStartMayLackTheShardOfARemovedMachine`, which it replaces.
