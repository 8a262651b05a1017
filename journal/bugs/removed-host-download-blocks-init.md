# The download of a removed machine refused `--init` after any later crash

- **Found by:** an independent tester (model), output fixes. A regression from [the hosts of downloads](deleted-download-blocks-night.md).
- **Symptom:** a download replaces one machine's part of an output, and that machine is removed. Whenever another machine is down, `--init` exits with 2.
- **Cause:** a record applied while its host was not up, which a removed host never is.
- **Fix:** it applies only if its host is in `absent_hosts`, or unknown.
- **Test:** `ReplacingDownloadScenarioTest.aDownloadOfARemovedHostIsNotNeeded`.
