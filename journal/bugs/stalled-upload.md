# An upload hung when the leader's machine was lost

**Found by** an independent tester (model), clients and connectors.

**Symptom.** The command was still blocked after 150 s, although another coordinator led.

**Cause.** A socket's timeout bounds only reads, and a block exceeds the send buffer.

**Fix.** `TimedWrites` closes the connection when 64 KiB cannot be written within the request's timeout. The request is then retried as after a lost response.

**Test.** `StalledUploadTest` timed out before.
