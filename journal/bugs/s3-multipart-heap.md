# A multipart upload exhausted a small worker's heap

- **Found by:** independent tester (model), services.
- **Symptom:** A worker of 128 MiB failed to export an array just above 32 MiB.
- **Cause:** Each part of 32 MiB was copied twice on the heap.
- **Fix:** Parts are streamed from the file. A repeated completion that gets `NoSuchUpload`, as on MinIO, now counts if the object has the upload's own metadata.
- **Test:** `S3MultipartUploadTest.uploadsALargeFileWithoutCopyingItToTheHeap`.
