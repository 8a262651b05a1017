# Backups for a paused worker exhausted a healthy one's heap

- **Found by:** independent tester (model), k-means and exact rounds.
- **Symptom:** with a dense 4 MiB table and a correct estimate, a pause of 8 s caused an `OutOfMemoryError` on another worker.
- **Cause:** each backup slice had its own table, which the sender, the group reducer and the root kept until the round ended.
- **Fix:** backups above 32 KiB are added into at most two tables for each worker, grouped by owner, home and holders (`MergedBackups`).
  A root can use such a table only whole, so a worker that becomes the owner of a merged slice computes it again. Without that rule, a merged table
  that overlaps an owner's sums would leave the slice uncovered for ever.
- **Not chosen:** merging all backups. Single slices fill any gap, and small ones take at most 4 MiB for each thread.
- **Cost:** if a merged table overlaps other sums, the round waits until the suspected worker answers or is lost. That can happen when a worker pauses
  between two of its batches, or when several workers are suspected. It applies to k-means rounds with large changes too. Not timed.
- **Test:** `BoundedTablesTest.coversPausedWorkerWithFewBackupTables`, which failed before the fix, and `denseJobMatchesSynchronousRunUnderRandomFaults`.
