# A worker's crash left a complete S3 export without rows

- **Found by:** independent tester (model), services.
- **Symptom:** One worker was killed while the root published. The export completed with half of its rows or none, or failed.
- **Cause:** The old attempt deleted the new attempt's parts, which workers uploaded before the root wrote the marker `intact`. The marker then proved nothing.
- **Fix:** No worker uploads before the root has written the marker, and an attempt never revokes a later one of its export. See [s3-publication.md](../s3-publication.md).
- **Cost:** One message down the tree before the first upload.
- **Test:** `S3PublicationTest.aStaleAttemptDoesNotDeleteThePartsOfItsSuccessor`.
