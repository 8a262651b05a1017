# Two downloads of one output fail Python's next PageRank (open)

- **Found by:** an independent tester (model), clocks and warm starts.
- **Symptom:** two workers' machines hold different downloads at one local path. Python on a third machine passes `find_latest_output` as `warm_start`, and PageRank fails with `INVALID_INPUT`, "has different content on hosts".
- **Cause:** since [the lookup returns downloads](latest-output-skips-download.md), such a run no longer starts cold. PageRank receives only the path, and its import treats both downloads as shards of one table.
- **Fix:** none was attempted. The listing would have to select the download with the latest export time, as the lookup does for k-means. Excluding downloads from the lookup would restore the earlier bug.
- **Test:** `DownloadWarmStartScenarioTest.acceptsDifferentDownloadsOnTwoHosts` is expected to fail, and fails with that message. It submits the warm start to the simulator, without Python. The control, `acceptsOneDownload`, passes.
