# The Java client remembered every job

**Found by** a review (model) of the code.

**Symptom.** A client's memory grew by one id and key for each job.

**Cause.** Only `deleteJob` removed an entry.

**Fix.** `RecentJobKeys` keeps the last 10,000.

**Cost.** A wait for an older job starts with the request timeout, like one for another client's job.

**Test.** `RecentJobKeysTest` failed without the eviction.
