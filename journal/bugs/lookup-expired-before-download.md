# Later lookups expired centroids that their client had not opened

**Found by:** an independent tester (model), core, by reading. In the simulator, a lookup had no result after 20 later ones that were not yet deleted, so its client could not open the centroids for a warm start.

**Cause.** The result of a lookup counts as exported from its completion, so that it expires if its client dies. Only the newest 20 were kept.

**Fix.** It also stays for 10 minutes, the idle timeout of a lease. `EndJob.keeps_recent_lookups` keeps the outcome of old entries.

**Rejected.** A client could repeat its lookup after `NOT_FOUND`, but Java, Python and each HTTP client would need that logic.

**Cost.** Centroids that no client deletes keep their disk space until a job ends 10 minutes later. A client that is paused for longer, during 20 undeleted lookups, still gets `NOT_FOUND`.

**Test:** `OutputLookupScenarioTest.aResultThatNoClientDeletesExpires`. It asserted the immediate expiry, and now asserts that the result stays, and expires after 10 minutes.
