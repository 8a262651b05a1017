# A download over a renamed output was recorded at the original path

- **Found by:** an independent tester (model), output fixes.
- **Symptom:** a download replaces one machine's part of a renamed output, and that machine crashes. `--init` at the new path starts from the replaced centroids, and at the original path it is refused.
- **Cause:** the coordinator found the export by its generation, which a rename keeps, and ignored the report's path.
- **Fix:** a report whose path hash and location both differ from the export's is recorded at its own path.
- **Rejected, not built:** using only that path. Hosts may resolve the export's parent directory differently, and a client may name its host's real path. So a report with the export's directory name, or without a hash, is recorded at both paths.
- **Cost, by reading:** after one machine moves its part to another parent under the same name and downloads over it, `--init` at the original path is still refused while that machine is down.
- **Tests:** `ReplacingDownloadScenarioTest.aDownloadOverARenamedOutputIsRecordedAtItsNewPath`, `aDownloadOverARenamedPartDoesNotOutdateTheOriginalPath`.

The tester also showed that a download over an output of an unreleased build, from before each worker wrote its own host first in `_GENERATION_HOSTS`, is recorded for the wrong host. That is not fixed. By reading, no release is affected: 637f048 and 83cadd4 do not write the file, so the report's host is "", which stands for any absent host.
