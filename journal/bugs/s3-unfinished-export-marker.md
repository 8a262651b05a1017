# A failed S3 export was read as whole, and let the next export delete other files

- **Found by:** independent tester (model), services.
- **Symptom:** `--teleport` read two of three parts. An export without `--overwrite` deleted a user's files below the prefix.
- **Cause:** Readers ignored the empty marker, and publishers took any prefix with it for empty.
- **Fix:** Readers refuse the marker unless `job.json` is beside it, and each table that is being changed has one too. The marker permits replacing only files of the new result's tables and arrays. If the publication was an overwrite, the marker holds the earlier `job.json`, and the same permission is needed again.
- **Test:** `S3PublicationTest.aPublicationThatWasCutOffDoesNotPermitDeletingOtherFiles` and `anOutputWhoseOverwriteWasCutOffNeedsOverwrite`.
