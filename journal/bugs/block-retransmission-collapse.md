# Block transfers congest a slow link with their own duplicates

**Open.** No fix has been tried.

- **Found by:** an independent tester (model).
- **Symptom:** With every link at 100 Mbit/s, a point import of 400 MiB sent 2,474 MiB and took 67 s, where the links need 8 s. At 20 Mbit/s an import had not finished after 604 s, and half of the blocks had one copy 184 s after a loss.
- **Cause, from reading:** `Ticker.isRetransmissionDue` repeats a request after 0.4 s at any rate, and `RemoteWrite` and `ChunkServer` queue the chunk again although the first has not left. Pings wait in the same queue, so the peer counts as silent and the block starts again.
- **Test:** `SlowNetworkScenarioTest` is expected to fail.
