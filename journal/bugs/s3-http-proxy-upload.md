# No S3 output could be written through an HTTP proxy with a login

**Found by** an independent tester (model), outputs, on the fixes of publication.

**Symptom.** Every `PUT` failed with 407. 83cadd4 did not have this.

**Cause.** The Apache client sends a login only after a challenge, and does not repeat a request with a body.

**Fix.** For an `http://` endpoint, each request has the login from the start.

**Test.** `S3ListingTest.sendsTheLoginOfAnHttpProxyWithoutAChallenge` failed before. A test with an empty upload passed on the old code, which repeats that.
