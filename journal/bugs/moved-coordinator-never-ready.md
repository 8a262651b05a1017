# A coordinator that returned at another address was never contacted

- **Found by:** an independent tester (model).
- **Symptom:** A follower's machine vanished, and it returned under its DNS name at a new address. It was not ready after 7 minutes, while the status showed three coordinators as `UP`.
- **Cause:** Ratis keeps a gRPC connection whose requests time out, and offers no keepalive. So no member resolved the name again, for appends or for votes.
- **Fix:** Each member reads the status of each other one once a second, with a client that reconnects after every failure. When a node answers again, or with another process, the member opens new connections to it. A coordinator that knows no leader while another leads shows as `RECOVERING`.
- **Other connections:** The transport reopens a connection after 5 s without a TCP acknowledgement, and resolves the name each time.
- **Cost:** One small request a second for each pair. After an ordinary restart the connections are replaced once, which can repeat a snapshot transfer. The JVM still caches an address for 30 s.
- **Test:** `VanishedMemberTest` timed out before.

A timeout in the appender was rejected, by reading: its thread blocks in gRPC's flow control once the dead connection's buffer is full, a large batch on a slow link looks the same, and votes between followers would keep the dead connection.
