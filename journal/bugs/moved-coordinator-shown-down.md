# A coordinator at a new host name shows as down

- **Found by:** an independent tester (model).
- **Symptom:** The coordinators that have not restarted show it as `DOWN`, although it has caught up. By reading, they and the clients with an earlier `client.json` also cannot reach it while it leads.
- **Cause:** Raft learns a replacement's address, but `LocalCoordinator`, `PeerRequests` and the clients know only the HTTP URLs of their own configuration.
- **State:** Open, without a test. The manual says to distribute the change, and to check with `cluster status`.

No fix was built. `RaftStatus` could carry the hosts of `PeerConnections`' join addresses. Both clients would also have to follow a `leaderUrl` that they do not know, which is unreachable if their own URLs are tunnels.
