# One machine's copy of the replaced generation hid a recorded download

- **Found by:** an independent tester (model), lookups.
- **Symptom:** one machine's output directory is a `cp -a` copy at the same path. A download replaces the output on another machine, which crashes. `--init` starts from the replaced centroids, with exit code 0.
- **Cause:** `MissedPublications.findReplacingDownload` exempted a copy, although the download wins over that copy while all machines are up.
- **Fix:** the exemption is gone. A copy at another path is still read.
- **Test:** `ReplacingDownloadScenarioTest.aCopyOfTheGenerationDoesNotHideADownload`.
