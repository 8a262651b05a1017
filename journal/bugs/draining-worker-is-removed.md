# A worker that still computed was removable

**Found by:** an independent tester (model), operator tools. `cluster remove` killed a `DRAINING` worker in mid-stage.

**Cause.** The transition checks only blocks, but the state `DRAINED` also needs the running stages to end.

**Fix.** The leader refuses the removal of a `DRAINING` worker before it proposes it.

**Test:** `MembershipScenarioTest.workerThatStillComputesIsNotRemoved`.
