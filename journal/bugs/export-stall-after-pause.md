# The export that stalled after a pause did not recur

- **Found by:** the measurements in [export.md](../export.md#an-export-that-waited-5-s-for-a-paused-worker-336c9f6), which left stalls of 2.6 s unexplained. They ran at a load average above 100.
- **Attempt:** a developer (model) repeated them at e20d98fc, on three cores without other work. Each of five trials restarted four workers and exported 1,980,661 ranks three times. A worker was paused just before the second export, and another before the third, 6 s after the first had resumed.

| Pause | Seconds from the request to the end | Attempts |
|---|---|--:|
| None | 0.9 to 1.2 | 1 |
| First | 0.9 to 1.2 | 2 |
| Second | 0.7 to 1.0 | 2 |

- **Outcome:** none of the ten exports with a pause stalled, and all had every row. That is consistent with the load as the cause of the 2.6 s, but does not prove it. Pauses that begin during an export were not tried.
- **Fix and test:** none.
