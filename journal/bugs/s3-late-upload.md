# A slow upload stayed inside a complete S3 output

- **Found by:** independent tester (model), services.
- **Symptom:** Another worker repeated a slow part. The first upload arrived after the publication, and a job that read the output was refused.
- **Cause:** The upload recreated the deleted staging prefix.
- **Fix:** After each upload, the writer checks the staging area's marker, and deletes its object if that is gone. Readers ignore staging areas beside `job.json`.
- **Cost:** One HEAD for each file.
- **Test:** `S3PublicationTest.anUploadThatArrivesAfterThePublicationIsDeleted`.
