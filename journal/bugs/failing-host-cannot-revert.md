# A machine that had published and could not write kept the highest generation alone

**Found by** an independent tester (model), publication and input.

**Symptom.** A machine published, and its output disk turned read-only. One of another machine's two workers crashed, and the second attempt failed on the read-only disk.
The other machines reverted. The highest generation had 33,130 of 50,000 rows, also 30 s after the disk was writable again. Jobs refused the output.

**Cause.** [Completing an export without a failing machine](export-ended-during-publication.md) assumed that every machine with a worker can revert.
A worker also tried each revert only once, until it restarted or the path's record changed.

**Fix.** A machine that fails with an error other than invalid input, such as a failed write, counts as unable to revert. If it may have published an earlier attempt, the export completes without it.
After a checkpoint, each machine reports its own failure, so that the leader does not blame the root of the tree.
A worker retries a failed revert or deletion every 5 s, with the latest record of the path. That covers a cancellation, and a disk that fails after the last attempt.

**Rejected.** Counting every failing machine would complete exports that a user's directory on one machine must fail, although all machines can revert.

**Wrong guess.** The first version took every such error for a broken disk. So did the rule for a machine that is down. But the refusal to replace a later output after a restore was one too,
and the other machines then published the older result under a higher generation. That refusal now has its own kind of failure, and always ends the export.

**Cost.** After a crash during a publication, a write error on one machine no longer fails the export: the other machines get its parts.
While a machine cannot write after an export has ended, it is in the state of a machine that is down, which is a known issue.

**Tests.** In `OverlappingExportScenarioTest`, `aResumedExportDoesNotGoOnWithoutAMachineThatHasALaterOutput`, `anExportGoesOnWithoutAMachineThatHasPublishedAndCannotWrite` and `aMachineThatCannotRevertRestoresTheEarlierOutputOnceItCan` failed before.

**Open.** Once an export has ended, the other machines revert, and one that cannot keeps the highest generation alone: 66 of 258 rows after 30 s in the simulator. No fix was attempted.
`aCancelledExportLeavesAWholeOutputWhileAMachineCannotRevert` is expected to fail. It blocks the revert with an added file, not with a read-only disk.
