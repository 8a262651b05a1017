# A coordinator retried a failed snapshot for ever

**Found by** an independent tester (model), core, as a lead.

**Symptom.** On a full disk, a coordinator whose log still had preallocated space kept running, and logged a stack trace about every 100 ms. The manual says that it exits.

**Cause.** Ratis only logs an exception from `takeSnapshot`, and calls it again. Each call serializes the whole state on the event loop.

**Fix.** A failed snapshot write ends the member, as a failed log write does.

**Cost.** A coordinator with room for its log, but not for a snapshot, now exits.

**Test.** `RatisLogTest.memberStopsWhenItCannotWriteASnapshot` failed before.
