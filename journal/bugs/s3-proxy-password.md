# The proxy's password went to the S3 server and into errors

- **Found by:** an independent tester (model), services.
- **Symptom:** With `https_proxy`, no `CONNECT` had the login, the server received it inside the tunnel, and a malformed URL appeared in the job's error.
- **Cause:** The SDK's `HttpURLConnection` client sends the login as an ordinary header. The message of `URI.create` was passed on.
- **Fix:** The SDK's Apache client, which answers the proxy's challenge. A malformed URL gets a fixed message. That library's debug log, which has all headers, is off.
- **Cost:** A new dependency, HttpClient 5. Its effect on start time and throughput was not measured.
- **Test:** `S3ListingTest.sendsTheProxyLoginInTheConnectRequest` and `noErrorHasTheProxyPassword`.

An `Authenticator` on `HttpURLConnection` was rejected without building: Basic in a tunnel needs a JVM-wide property, which a library cannot set reliably.
