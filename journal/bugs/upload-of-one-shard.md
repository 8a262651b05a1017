# The client uploaded its own shard as the whole input

- **Found by:** an independent tester (model), clients.
- **Symptom:** With shards outside the allowed roots on three machines, a job completed on 8,000 of 24,000 edges.
- **Cause:** The workers reported only that none could see the path, which makes the client upload it.
- **Fix:** A host reports the identity of a forbidden location, or of its nearest ancestor that it may examine. If two identities differ, the error says that shards may be missing, and the client uploads only a single file.
- **Cost:** A directory or glob needs `--upload always` if several machines have their own forbidden directory at or above it.
- **Test:** `UploadCompletenessTest.uploadsAFileButNoDirectoryOfWhichWorkersMayHaveOtherShards`, `ListingRulesTest.tellsTheClientIfHostsHaveSeparateForbiddenLocations`.

Refusing whenever a host forbids the path was rejected: a shared home directory outside the roots is the usual reason to upload.
