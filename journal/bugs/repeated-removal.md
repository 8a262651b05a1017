# `cluster remove A B` could not be repeated after it had failed at B

**Found by** an independent tester (model) as a lead, and reproduced by a developer (model).

**Symptom.** B was not drained, so the command removed A and failed. After B's drain, the same command failed with `NOT_FOUND` for A, and left B.

**Cause.** The leader did not distinguish a removed worker from an unknown one.

**Fix.** The removal of an id that has a tombstone and no worker succeeds without a log entry, so no transition changes. An unknown id still gives `NOT_FOUND`.

**Rejected, not built.** Ignoring `NOT_FOUND` in the command would report a misspelled id as removed.

**Cost.** A repeated `DELETE /v1/workers/ID` succeeds instead of giving 404.

**Test.** `MembershipScenarioTest.removalIsIdempotentUntilTheWorkerJoinsAgain` failed before.

**`cluster drain A B`** failed in the same way after the removal of A, and now shares the rule. `theDrainOfARemovedWorkerCanBeRepeated` failed before.
