# An export that ended during its publication left no whole generation

**Found by** a developer (model), while fixing [a failure on one machine](failed-publication-on-one-machine.md).

**Symptom.** Some machines had published when a worker crashed. The export was then cancelled, or its next attempt failed. Neither generation was whole.

**Cause.** A worker deleted the earlier output whenever its attempt ended, and never learned the outcome.

**Fix.** A second checkpoint confirms that every member has published. Until then, each machine keeps what it has replaced.
The leader lists each attempt that has passed the first checkpoint, and tells all workers when it has ended. They revert the unconfirmed ones, newest first, also after a restart.
Any worker of the machine may do so: it first renames the staging directory, which fences the publisher and the other workers.

A machine that is down cannot revert. So the leader also answers `CONFLICT` to the cancellation of a publishing export that can proceed, and the export completes without that machine.

**Other options.** Rolling forward alone cannot end an export that fails on one machine, and an export that waits for lost workers would block its path for good.
Reverting alone exposes the open case below at every cancellation after a crash.

**Wrong guess.** Real processes with three workers on a machine showed that a fenced worker can also get an `UncheckedIOException`, which skipped its other publications.

**What remained**, see below. If the export fails, or is cancelled while it waits, a machine that has published and has no worker keeps the new generation until one returns.
Nothing can change its disk, and the failed machine cannot complete that generation. Only a layout with both generations side by side avoids that, and it would break every reader.
No order of publication avoids it either. Disks change one at a time, so some machine is the first to show the higher `_GENERATION`, and it can stop right then.
That generation becomes whole only if the other machines publish it too, which makes the export complete instead of failed. A machine that refuses would need its parts written elsewhere, which was not built.
Another export in the same parent directory also deletes a staging directory that has been idle for 12 hours, with the output that it retains.

**Cost.** One more commit in each export on the workers. After a crash, the earlier output occupies its disk space until the export ends.

**Test.** In `OverlappingExportScenarioTest`, `anExportThatIsCancelledDuringItsPublicationLeavesAWholeOutput`, `anExportThatFailsInALaterAttemptRestoresTheEarlierOutput` and
`anExportThatCanProceedIsNotCancelledDuringItsPublication` failed before. The last has the fault of the earlier expected failure. `RetainedOutputsTest` covers crashes during a revert.
The three cases also failed before, and pass now, on three machines of three workers.

## A failure while a machine that has published is down

**Fix.** Such an export no longer fails. The leader restarts it without the hosts that report a failure, even if one failure domain remains, since an export writes no block.
The other machines then publish the whole result under a higher generation. The failing machine counts as one that has missed the export: it deletes its stale output if the export may replace it, and otherwise keeps it.
The rule applies only while a host is down that was a member of an unconfirmed attempt. Otherwise every machine can revert, and the export fails as before.

**Rejected, not built.** Completing the first attempt's staged parts needs the failing machine to replace a directory that `--overwrite` may not delete, or to write to a broken disk.
A prepare phase only shortens the window, since the directory can change after it.

**Replaced assertion.** The expected failure demanded one generation on all four machines, including the one whose directory has no `job.json`. Only deleting that directory satisfies it, which breaks another promise.
The test now asserts that the machines with the highest generation have each row once, before and after the return of the absent one, and that the failing machine keeps its directory.

**Cost.** One more attempt for each failing host at most, and a list of absent hosts in each recorded attempt. The export reports `COMPLETE`, and only the leader's log names the failing host.

**Open, with proof.** No protocol keeps the highest generation whole at every instant. Each step changes one disk. Take the first step after which a machine no longer shows its old parts under the old generation.
The old output is then incomplete, and all other machines still show it, so the new one is whole only if this machine has every part, which an output on the workers exists to avoid.
If all workers stop there, or the export can run nowhere, or it replaces an output without a generation and so needs every host, that state lasts until a worker returns. Jobs refuse such an output, and no data is lost.

**Test.** `aFailedExportLeavesAWholeOutputWhileAMachineThatHasPublishedIsDown` and `anExportGoesOnWithoutAMachineThatFailsInThePublicationOfALaterAttempt` fail without the fix.
`anExportThatFailsOnEveryRunningMachineEnds` and `aFailureRestoresTheEarlierOutputIfTheMachineThatIsDownHasMissedTheExport` are controls. `aPublicationLeavesAWholeOutputWhileAllWorkersAreDown` is expected to fail.
