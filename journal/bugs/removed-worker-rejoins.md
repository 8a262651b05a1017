# A removed worker registered again

**Found by:** an independent tester (model), durability and operator tools. Removed workers were `UP` again within 3 s and took both copies of new blocks, or stayed `DOWN` and blocked jobs on shards.

**Cause.** Removal forgot the record, so the next heartbeat looked like a new worker.

**Fix.** Removal keeps the node id and disk id. The leader answers their registration with `MEMBERSHIP_REMOVED`; the worker writes its `removed` marker and exits. The leader checks this, not the transition, because old logs contain such registrations.

**Rejected or wrong.** A tombstone for the incarnation alone would end at the next restart, and one for the node id would bar a replacement machine. A drained worker that gets a new disk without removal stayed drained, which seemed the safe side but [refused valid jobs](replacement-inherits-drain.md).

**Cost.** A new snapshot field. A disk that was wrongly declared lost no longer rejoins by itself; its `disk-id` must be deleted first.

**Test:** `MembershipScenarioTest.removedWorkerStaysRemovedUntilItHasANewDisk`.
