# An S3 response that ended inside a header value failed the job

- **Found by:** an independent tester (model).
- **Symptom:** One disconnect inside `ETag` failed an export with a missing part, or an import with "the object changed". A disconnect inside a HEAD's `Content-Length` did the same.
- **Cause:** The HTTP client takes a disconnect for the end of the header, and only missing fields were detected.
- **Fix:** Any response whose entity tag is empty or has one quote is retried. An input that names one object takes its size from a request for its first byte, whose body proves that the header is whole.
- **What remains:** A cut inside a tag without quotes, from a server that omits them, still fails the request's job.
- **Cost:** One more request for such an input.
- **Test:** `S3ListingTest.readsAnObjectWhoseHeaderEndsInsideAValue` failed before.
