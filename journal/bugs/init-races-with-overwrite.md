# `--init` failed while an export replaced its output

- **Found by:** an independent tester (model).
- **Symptom:** exit code 2, with "this machine's directory has" another job.
- **Cause:** the client compared a record with a directory that it read later, and that the next export had replaced by then. The centroids could also change between their listing and their read.
- **Fix:** after an invalid input, the client looks up the record again, and repeats the lookup and the read until one generation has failed twice.
- **Cost:** a real error is found twice.
- **Test:** `CentroidFilesTest.repeatsTheLookupIfAnExportReplacesTheOwnDirectory` failed before.
