# An S3 glob failed beside a manifest

- **Found by:** an independent tester (model), services.
- **Symptom:** `links/part-*` failed with "`_MANIFEST` is not a regular file".
- **Cause:** The manifest was looked up with the input's glob, whose literal prefix skipped the object itself.
- **Fix:** The lookup has no glob.
- **Cost:** None measured.
- **Test:** `S3ListingTest.aGlobWithALiteralPrefixChecksTheManifest`.
