# Stalled downloads exhausted the leader's heap

**Found by** an independent tester (model), recovery.

**Symptom.** 19 clients that stopped reading ended the HTTP dispatcher and the event loop of a `256m` leader.

**Cause.** Each download held its block on the heap without a permit or a timeout. Forwarding followers had no permits at all.

**Fix.** `ApiServer` gives eight permits to each direction, held until the response is written, on followers too. A write that is blocked for 10 s closes its connection.

**Attempts.** The server's `maxRspTime` was rejected: it limits the whole response, so it would end healthy downloads on a slow link.

**Cost.** Eight stalled clients delay the other downloads by 10 s. A client that is paused that long repeats its block.

**Test.** `StalledDownloadTest` failed before.
