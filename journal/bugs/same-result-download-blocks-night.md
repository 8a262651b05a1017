# One crash refused the next night after a download of the same result

- **Found by:** an independent tester (model), lookups. A regression from [the record of downloads](download-on-absent-host.md).
- **Symptom:** `job result --overwrite` fetches a night's own result over one machine's part of it, and that machine crashes. The next night exits with 2, although the others have the same centroids.
- **Cause:** the coordinators recorded every download over a generation as another result.
- **Fix:** the report has the job, and `DownloadTable` ignores a download of the generation's own job. If the generation has no record, the client's comparison with the replaced `job.json` decides.
- **Rejected, not built:** ignoring it always. After an earlier download of another job, that one would count as the latest, so it is recorded then, and its machine's crash still refuses `--init`.
- **Tests:** `ReplacingDownloadScenarioTest.aDownloadOfTheSameResultIsNotNeeded`, `aDownloadOfTheSameResultOutdatesAnEarlierDownload`.
