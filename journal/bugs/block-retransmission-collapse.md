# Block transfers congest a slow link with their own duplicates

- **Found by:** an independent tester (model).
- **Symptom:** With every link at 100 Mbit/s, a point import of 400 MiB sent 2,474 MiB and took 67 s, where the links need 8 s. At 20 Mbit/s an import had not finished after 604 s, and half of the blocks had one copy 184 s after a loss.
- **Cause:** `Ticker.isRetransmissionDue` repeats a request after 0.4 s at any rate, and `RemoteWrite` and `ChunkServer` queue the chunk again although the first has not left. Pings wait in the same queue, so the peer counts as silent and the block starts again.
- **Fix:** A timeout cannot tell a lost chunk from a queued one at an unknown rate. It now sends only a probe, whose reply queues behind the chunks. The receiver repeats its requests if that reply arrives first.
- **Measured** on four workers of a loaded machine, one run each: at 100 Mbit/s, the import of 400 MiB sent 489 MiB in 22 s, against 1,536 MiB in 44 s. At 20 Mbit/s, 200 MiB sent 327 MiB in 46 s, and had not ended after 150 s before.
  The remaining excess is probably hedging, until the limit of silence has adapted; I did not trace it.
- **Not built:** a timeout from the measured chunk time. The first chunk has no measurement, and a queue's delay changes with the other transfers.
- **Cost:** a lost chunk is repeated one round trip later.
- **Test:** `SlowNetworkScenarioTest`, which failed before.
