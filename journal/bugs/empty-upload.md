# An empty upload computed on the workers' files

- **Found by:** an independent tester (model), inputs.
- **Symptom:** `--upload always` of an empty directory completed with the ranks of older files at that path on the workers.
- **Cause:** An empty list of uploaded files is the same request as no upload.
- **Fix:** The client refuses an upload without files.
- **Cost:** None measured.
- **Test:** `UploadCompletenessTest.refusesAnEmptyUpload`.
