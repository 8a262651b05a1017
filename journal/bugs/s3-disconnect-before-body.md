# One S3 disconnect before the body failed the job

- **Found by:** an independent tester (model), services.
- **Symptom:** `UncheckedIOException: Premature EOF` failed an import or an export at once.
- **Cause:** The SDK's XML parser throws that exception for the first byte, and it escapes the retry loop.
- **Fix:** `S3ResponseValidator` reads each XML body first, and reports a failure as retryable.
- **Cost:** None measured.
- **Test:** `S3ListingTest.retriesEveryResponseThatIsCutBefore`.

Failed attempt: adding `UncheckedIOException` to the retry strategy changed nothing.
