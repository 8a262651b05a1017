# A cancelled export had replaced the earlier output

**Found by** an independent tester (model), outputs.

**Symptom.** A client that repeated its cancellation after `CONFLICT` got `CANCELLED`, but the earlier output was gone.

**Cause.** `OutputTable.isPublishing` was false between the checkpoint that confirms a publication and the final commit, when nothing can revert it.

**Fix.** An export is publishing from its first checkpoint until it ends.

**Remaining.** An export with a `waitReason` can always be cancelled, since it might otherwise never end. If all machines had published by then, the new output stays, as documented.

**Test.** `OverlappingExportScenarioTest.anExportThatCanProceedIsNotCancelledAfterItsConfirmation` failed before.
