# A job was accepted just after nine of ten workers were paused

- **Found by:** `bin/check-promises`, [seed 42, row I](../fault-tests.md#runs-of-bincheck-promises). A harness bug had been inferred, and not reproduced.
- **Reproduction:** a developer (model) sent `SIGSTOP` to nine of ten worker processes, each in its own failure domain, and submitted a job on a dataset over an open connection. The workers ran at e20d98fc, on cores that 270 other workers saturated for most of the series.

| The request was sent | Trials | Refused | Accepted |
|---|--:|--:|--:|
| As soon as `kill` had returned | 100 | 93 | 7 |
| Once `/proc` showed every thread as stopped | 50 | 50 | 0 |

- **Cause:** `kill` returns before the threads stop. In the seven accepted trials, the last one stopped 50 to 247 ms later, so a second worker was still able to answer the leader's probe. All seven jobs completed after the pause.
- **Fix:** none in the product, which kept its promise. The harness has waited for the threads since ca08553.
