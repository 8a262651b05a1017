# Overlapping S3 exports published `job.json` without parts

- **Found by:** independent tester (model), services.
- **Symptom:** Of two exports to one prefix, one completed with some or none of its parts.
- **Cause:** The first deleted the second's uploads before the second's root had written `intact`.
- **Fix:** The marker precedes all uploads, the claim admits one publisher, and a cluster runs its exports to one location in order. See [s3-publication.md](../s3-publication.md).
- **Test:** `S3PublicationTest.aPublisherThatIsPausedAtAnyRequestLeavesTheOutputOfAConfirmedExport`.
