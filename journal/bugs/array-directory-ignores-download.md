# `--init OUTPUT/centroids` ignored a replacing download

- **Found by:** an independent tester (model), lookups.
- **Symptom:** with every machine up, it started from the replaced centroids, with exit code 0.
- **Cause:** a download has `centroids.npy` and no such directory, so its machine reported nothing.
- **Fix:** `OutputLookupStage` reads that file for the directory. A single part has no counterpart in the download, and is refused.
- **Test:** `ReplacingDownloadScenarioTest.aDownloadReplacesTheArrayDirectoryAndItsParts`.
