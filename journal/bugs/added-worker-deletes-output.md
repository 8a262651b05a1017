# A new worker deleted a restored output

**Found by** an independent tester (model), outputs, on the fixes of publication.

**Symptom.** An output's parent directory was renamed back, and the next added worker deleted the output.

**Cause.** Renaming a parent leaves the output's change time. A new worker has no record of applied publications, so it applied all of them.

**Fix.** A worker deletes only at a path for which it has applied an earlier publication, or [whose export has missed its host](wiped-worker-keeps-older-generation.md).

**Test.** `StaleOutputsTest.aNewWorkerOfAHostThatTookPartDeletesNothing` failed before. The other cases there now apply the earlier publication first.
