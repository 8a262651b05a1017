# An S3 location that is both object and prefix silently meant the prefix

- **Found by:** a review (model) of the journal and the documents.
- **Symptom:** With the objects `links` and `links/part-0`, a job on `links` ignored the first.
- **Cause:** The object was looked up only if the prefix was empty.
- **Fix:** That location is an error, and `links/` selects the prefix. An empty object is a directory marker, and is ignored.
- **Cost:** One HEAD request for each listing. Credentials that hide the object still get the prefix.
- **Test:** `S3ListingTest.refusesALocationThatIsBothAnObjectAndAPrefix`.
