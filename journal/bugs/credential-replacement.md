# Replacing the credentials locked out every client

**Found by** an independent tester (model), services.

**Symptom.** After the documented steps, `cluster start` waited for its whole timeout.

**Cause.** `client.json` kept copies of the old token and certificate.

**Fix.** `cluster start` copies the installed credentials into it. The manual names the command that generates a set.

**Test.** `CredentialReplacementTest` failed before.
