# Two downloads of one output fail Python's next PageRank

- **Found by:** an independent tester (model), clocks and warm starts.
- **Symptom:** two workers' machines hold different downloads at one local path. Python on a third machine passes `find_latest_output` as `warm_start`, and PageRank fails with `INVALID_INPUT`, "has different content on hosts".
- **Cause:** since [the lookup returns downloads](latest-output-skips-download.md), such a run no longer starts cold. PageRank receives only the path, and its import treats both downloads as shards of one table.
- **Fix:** each host reports the export time of a hint's files, and every merge keeps only the files with the latest time (`WarmStartHints`). Excluding downloads from the lookup would have restored the earlier bug.
- **Cost:** each host reads the warm start's `job.json`. Not timed.
- **Limit:** with `--rounds` the answer depends on the warm start, so different downloads are still refused.
- **Tests:** `DownloadWarmStartScenarioTest.acceptsDifferentDownloadsOnTwoHosts` failed with that message before. It submits the warm start to the simulator, without Python. `acceptsADownloadWithOtherPartsThanAnEarlierOne` covers other part names.
