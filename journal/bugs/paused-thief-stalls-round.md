# A pause early in k-means stalled every worker

- **Found by:** an independent tester (model) of the dashboard.
- **Symptom:** The other workers idled until a paused one resumed, in two of three runs.
- **Cause:** There are two. A worker that had sent its sums, received more slices and then paused was backed up in one table with the slices that it had sent, which no root could use. New JVMs differ in speed, so such late grants are frequent early in a job.
  And iteration starts before the points have their second copies, without which nobody can back a worker up.
- **Fix:** For the first: a request names the thief's open batch, and the slices of that batch get a backup of their own. The root also searches for backups that fit, instead of taking the first.
- **Cost:** None measured.
- **Test:** `ShardedReduceTest.backupsReplaceAThiefThatPausesBetweenTwoBatches`.

The first cause was found by reading and reproduced in the simulator only. Of four pauses on real processes before the fix, one stalled, by the second cause: 15 of 48 slices had no replica.
That stall remains. It ended after 4.6 s, when the leader restarted the import without the worker.
