# A download that was gone refused k-means while any machine was down

- **Found by:** an independent tester (model), lookups. A regression from [the record of downloads](download-on-absent-host.md).
- **Symptom:** a user moves a replacing download away, and an unrelated machine crashes. `--init` exits with 2 until the next export.
- **Cause:** the record had no host, so any absent one counted as its holder.
- **Fix:** each download has a record with its host, which applies only while that host is not up. The client takes the host from the replaced directory: each worker now writes its own host first in `_GENERATION_HOSTS`.
- **Rejected, not built:** counting the hosts that are up without the generation. A deletion on one machine would hide a download on another.
- **Cost, not measured:** the metadata keeps the latest 1,000 such downloads, and the file's order differs between machines.
- **Test:** `ReplacingDownloadScenarioTest.aDownloadThatIsGoneFromAHostThatIsUpIsNotNeeded`.
