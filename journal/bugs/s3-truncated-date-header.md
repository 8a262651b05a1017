# An S3 response that ended inside `Last-Modified` was not retried

**Found by** an independent tester (model), clients, with disconnects at random offsets.

**Symptom.** An import exited with 2: `Text 'Sat, 09 Ja' could not be parsed`.

**Cause.** The HTTP client takes a disconnect for the end of the header, and the SDK parses the date before `S3ResponseValidator` runs.

**Fix.** A `DateTimeException` is retried.

**Cost.** A server that always sends invalid dates fails only after the retries.

**Test.** `S3ListingTest.retriesAResponseThatEndsInsideADate` failed before.
