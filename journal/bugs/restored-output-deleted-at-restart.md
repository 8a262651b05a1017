# A worker's restart deleted a restored output

- **Found by:** three independent testers (models): clients, operator's tools and histories.
- **Symptom:** An older `--output-on-workers` directory was moved or linked back to its path. The next restart of a worker deleted it.
- **Cause:** Each new process applied the last publication of up to 1,000 paths again, and took any lower generation at that path for stale.
- **Fix:** A copy is stale only if its real path is the published one and its status change time precedes the newer publication. Each worker also stores which publications it has applied. Publications of earlier versions have no time, and delete nothing.
- **Other options:** The stored list alone fails for a worker that was down during both the export and the restore. The time alone misses a renamed parent directory. Both at once, a parent restored while the worker is down, need [the generations that the export found](parent-restored-while-worker-is-down.md).
- **Cost:** A file `published-outputs` in each worker's directory, and two protocol fields. A stale copy stays if it was changed later, or if the machine's clock is ahead by more than the time between the two exports.
- **Test:** `StaleOutputsTest`.
