# Stalled uploads blocked all others for two minutes

**Found by** an independent tester (model), as a lead.

**Symptom.** Eight uploads that stopped sending, as those of one paused client do, held every permit until the server's request timeout.

**Cause.** The body is read under the permit, and only writes had a timeout.

**Fix.** A read of a block that is blocked for 10 s closes its connection.

**Cost.** A client that is paused that long repeats its blocks.

**Test.** `StalledPeerTest.theNinthUploadStartsOnceAStalledOneIsDisconnected` timed out before.
