# An output's centroids were matched by position through a bare name or a link

- **Found by:** an independent tester (model).
- **Symptom:** `--centroids centroids.npy` inside an output, or a link to that file, gave wrong labels for points with another column order.
- **Cause:** The output's `job.json` was looked for beside the path as typed.
- **Fix:** It is looked for beside the real path, and then beside the absolute one.
- **Elsewhere:** By reading, the catalog, the quotes of a result table and the search for a table's log already resolve paths. `CentroidFiles.findInitSource` does not, which only refuses an overwrite.
- **Test:** `InitialCentroidsTest.anOutputsCentroidsAreMatchedByNameThroughALink` failed before.
