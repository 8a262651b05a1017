# An export fails before the leader detects a publisher's crash (open)

- **Found by:** an independent tester (model), in 1 of 21 rounds. A developer (model) reproduced it in the simulator.
- **Symptom:** one machine publishes and crashes, and the export fails on another directly afterwards. The others revert, so the crashed machine alone has the highest generation, with 64 of 258 rows. It reverts when it returns, and the earlier output is whole.
- **Cause:** `FailingHostPolicy.needsCompletion` still counts the crashed host as responsive. `hasUnconfirmedAttempt` also ignores the running attempt, but the test has an earlier attempt with that host, so that change alone is no fix.
- **Not attempted,** for lack of time. The leader would have to defer the failure until every member has answered again. A crash between that answer and the revert would leave the same state.
- **Tests:** in `OverlappingExportScenarioTest`, `aFailureDirectlyAfterACrashLeavesAWholeOutput` is expected to fail, and `aFailureDirectlyAfterACrashLeavesAWholeOutputOnceTheMachineReturns` passes.

## Two related leads showed no loss

- **A drained host counts as down.** The export completed without the failing machine instead of failing, and its generation was whole: `anExportThatFailsOnOneMachineAfterADrainLeavesAWholeOutput`.
- **`revokeClaims` undoes a sibling's renames.** It affects only publishers of the same target, which start again. `LocalStagingAreaTest.aRevocationDuringACheckDoesNotFailThePublisher` revokes at each check, with and without an atomic exchange.
