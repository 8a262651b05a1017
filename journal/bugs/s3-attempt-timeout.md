# An S3 request had no overall timeout

- **Found by:** an independent tester (model), services, by reading.
- **Symptom:** A peer that stops reading, or answers very slowly, could block a request without limit.
- **Cause:** Only connecting and each single read had timeouts.
- **Fix:** An attempt is aborted after 5 minutes and retried.
- **Cost:** A 32 MiB part needs about 110 kB/s.
- **Test:** `S3ListingTest.retriesAnAttemptThatExceedsItsTimeout`, with a timeout of 1 s.
