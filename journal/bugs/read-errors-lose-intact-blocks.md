# Five seconds of read errors made intact blocks `DATA_LOST`

**Found by** an independent tester (model), core.

**Symptom.** After `pread` had given `EIO` for 5 s on all workers, a complete result was unreadable and an accepted job had failed. Both lasted until the workers restarted.

**Cause.** A read error removed a copy for the rest of the process, and the leader takes a block without holders as lost for good.

**Fix.** An unreadable copy neither counts nor is gone. The worker reads it again every 5 s, also after a start. The leader repairs from other copies as before, but the
log keeps the holder with a mark, so the copy is like one on a worker that is down. A worker whose inventory has a block that lacks copies is asked to verify it, which removes the mark.
`ReplicaUpdate.unreadable` is a new field, so old entries keep their outcome.

**Rejected.** Comparing with a read of `disk-id`, as for a failed `open`, misses an outage that affects only some files. Keeping the unreadable state only in heartbeats
loses it when the worker halts on its dead disk, or at an election.

**First attempt.** The log dropped an unreadable holder unless it was the last. An independent tester (model), core fixes, showed two faults. If that last holder then lost
its disk, jobs failed although the dropped copy was intact. And a checkpoint whose last holder could not read it counted as available, so its stage restarted without end.

**Cost.** If the last copy stays unreadable, its jobs wait until the worker is removed, where they failed before. Nothing changes without a read error.

**Test.** `ReadErrorScenarioTest`, whose cases failed before the fix, or with the first attempt.
