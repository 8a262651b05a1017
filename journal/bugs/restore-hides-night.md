# After a restore, `{previous-date}` skipped a night that only absent machines have

- **Found by:** an independent tester (model), lookups.
- **Symptom:** a night follows the backup, on two of four machines. After the restore those two stop, and the next k-means starts from the night before, with exit code 0. `--init` likewise ignored a download that followed the backup.
- **Cause:** the restore loses the `PublishedOutput`, and nothing recorded it again.
- **Fix:** restored metadata is no evidence of a host's outputs until that host has reported.
  - Each worker stores the last 1,000 output locations (`OutputLocations`). After a rollback it reads what is there now (`OutputScan`), which also finds downloads and deletions, and registers with that.
  - `ReportedOutputs` is separate from the publications, so a report of an unconfirmed generation can neither confirm it nor delete another.
  - While two hosts or more have not reported, a lookup that finds an output on the workers fails and names them, unless its first location has a generation from after the restore. Starting or removing them ends that.
    An export starts on at least two hosts, so one dead machine refuses nothing.
- **Cost:** that refusal, for k-means, PageRank with `--rounds` and Python's `Client.find_latest_output`, even if those hosts have nothing newer. One synced file per worker and new location, and up to 10 s before a registration after a rollback; neither was measured.
- **Rejected, not built:** refusing every lookup while any host is absent after a restore fails valid nights for ever. Storing generations instead of locations misses downloads and deletions. Waiting instead of failing would also hold PageRank to a tolerance.
- **Still open, with no fix that keeps valid nights:** if every worker that is up was down from the backup until the restore, all nodes that are up have the same data as after a plain restart, where the earlier generation is the right answer.
  `UnrecordedOutputScenarioTest.aLookupAfterARestoreSkipsAReplacedGeneration` is that case, and stays expected to fail.
- **Other limits,** all while the holders have not started: the refusal leaves out a download on a single unreported host, hosts that joined after the backup, and a lookup that finds no output on the workers.
  The first would let one dead machine stop every night, and the last would refuse clusters that never write such outputs. A report has no `job.json`, so `Client.find_latest_output` raises while its hosts are down.
- **Tests:** `ReplacingDownloadScenarioTest.aNightThatFollowsTheBackupIsFoundWhileItsHostsAreDown`, `RestoredLookupScenarioTest` and `UnreportedHostsTest`.
  On five machines with real processes, three k-means commands used earlier centroids before the fix. All three are refused now, and the night runs once a holder is up.
