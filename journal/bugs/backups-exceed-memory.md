# Backups, rebuilds and stolen slices took memory that nothing counted

- **Found by:** an independent tester (model), from reading.
- **Symptom:** None was seen on a cluster. In the simulator, a worker with memory for its own points computed all of a paused peer's too, and filled two tables for each rebuilt backup.
- **Cause:** With two failure domains, admission counts each point's state once. A rebuild added the previous round's sums to a table that it then dropped, and a backup had a table of its own until it was merged: each up to a whole table in every thread.
- **Fix:** A worker steals and computes backups only while their state fits, and then drops its stale caches too. A rebuild's discarded rows share one array. Backups of tables above 1 MiB add to the merged table directly.
- **Cost:** A job whose state takes over half of a worker's memory waits for a paused peer until that resumes or is lost. A backup of a large model is merged even if it changes only a few rows.
- **Test:** `WorkerMemoryTest`, `BoundedTablesTest.rebuildsAndBackupsOfLargeSumsFillNoTableOfTheirOwn`.
