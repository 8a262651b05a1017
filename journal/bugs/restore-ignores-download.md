# After a restore, `--init` read an export that a later download had replaced

- **Found by:** an independent tester (model), lookups.
- **Symptom:** an export follows the backup, and a download replaces it on one machine after the restore. That machine crashes, and `--init` starts from the export, with exit code 0.
- **Cause:** the coordinators dropped the report of an unknown generation, which had no path.
- **Fix:** the report has the location and its hash, and `DownloadTable` needs no record of the output. That also covers an evicted one.
- **Limit:** a restore loses the downloads that precede it and follow the backup, until [their hosts report them](restore-hides-night.md).
- **Test:** `ReplacingDownloadScenarioTest.aDownloadAfterARestoreIsRecorded`.
