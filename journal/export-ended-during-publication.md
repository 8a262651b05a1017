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

**Open.** If the export fails, or is cancelled while it waits, a machine that has published and has no worker keeps the new generation until one returns.
Nothing can change its disk, and the failed machine cannot complete that generation. Only a layout with both generations side by side avoids that, and it would break every reader.
No order of publication avoids it either. Disks change one at a time, so some machine is the first to show the higher `_GENERATION`, and it can stop right then.
That generation becomes whole only if the other machines publish it too, which makes the export complete instead of failed. A machine that refuses would need its parts written elsewhere, which was not built.
Another export in the same parent directory also deletes a staging directory that has been idle for 12 hours, with the output that it retains.

**Cost.** One more commit in each export on the workers. After a crash, the earlier output occupies its disk space until the export ends.

**Test.** In `OverlappingExportScenarioTest`, `anExportThatIsCancelledDuringItsPublicationLeavesAWholeOutput`, `anExportThatFailsInALaterAttemptRestoresTheEarlierOutput` and
`anExportThatCanProceedIsNotCancelledDuringItsPublication` failed before. The last has the fault of the earlier expected failure. `RetainedOutputsTest` covers crashes during a revert.
The three cases also failed before, and pass now, on three machines of three workers. `aFailedExportLeavesAWholeOutputWhileAMachineThatHasPublishedIsDown` is expected to fail.
