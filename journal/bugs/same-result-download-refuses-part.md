# A download of the same result refuses `--init` with an array's parts (open)

- **Found by:** an independent tester (model), output fixes. A regression from [the record of downloads](download-on-absent-host.md).
- **Symptom:** `job result --overwrite` downloads an output's own job over one machine's part. With all machines up, `--init 'OUT/centroids/*.npy'` exits with 2 and asks to start the workers that are down. `--init OUT/centroids` works.
- **Cause:** the `isArrayPart` branch of `OutputLookupStage.describeCopy` sets `needsAbsentHost` for any later download.
- **Not attempted,** for lack of time. The lookup would have to compare the job ids of the download and the generation.
- **Test, expected to fail:** `ReplacingDownloadScenarioTest.aDownloadOfTheSameResultDoesNotRefuseAnArrayPart`.
