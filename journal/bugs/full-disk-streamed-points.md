# Streamed k-means with one full disk ran out of memory

- **Found by:** an independent tester (model), who saw a stall of 20 s. Repeating it with 960 MB of points, three workers of `250m` and one disk of 100 MB left the accepted job waiting for more memory.
- **Symptom:** The worker retried its reads on `OutOfMemoryError` for 20 s, in each attempt.
- **Cause:** A worker reads a partition that its disk could not store into memory, and every grid gave it a full share.
- **Fix:** `FullDiskPolicy` also chooses the workers of a point job. The first attempt must have the members of the import, so it restarts once the points are durable, if the policy omits one of them.
- **Cost:** One restart of the iteration. If the other workers cannot run the job alone, it still runs out of memory and waits.
- **Test:** `FullDiskPointsScenarioTest`.

Letting the worker fail as soon as its copies exceed its memory was rejected: before the points are durable, the second attempt has the same members, and a second failure suspends the job.
