# A paused publisher deleted a complete S3 output

- **Found by:** two independent testers (models), services and clients.
- **Symptom:** The publishing worker was paused for 3 s, and another attempt completed. On resuming, the first deleted the parts.
- **Cause:** Its deletions were unconditional, and all attempts used the same names.
- **Fix:** Every late request is harmless. See [s3-publication.md](../s3-publication.md).
- **Test:** `S3PublicationTest.aPublisherThatIsPausedAtAnyRequestLeavesTheOutputOfAConfirmedExport`.
