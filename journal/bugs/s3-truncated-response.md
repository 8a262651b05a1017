# A truncated S3 response ended a listing

- **Found by:** an independent tester (model), services.
- **Symptom:** A disconnect after the status line of the second page gave a result on 1,000 of 1,100 objects.
- **Cause:** The HTTP client takes the end of the stream for the end of the header, and the SDK converts a missing body to an empty result.
- **Fix:** `S3ResponseValidator` retries each kind of response that lacks a required field. A HEAD response without an entity tag is checked against the listing, and each range read compares the total size.
- **Cost:** None measured.
- **Test:** `S3ListingTest.retriesEveryResponseThatIsCutBefore`.

The first version required only an entity tag of a GET. A header that ended before `Content-Length` then failed the job as a changed object.
