# A new local cluster sometimes failed to start

- **Found by:** developers (models); [the first fix](../process-launch.md#ports) had no reproduction.
- **Reproduction:** `cluster start` with three workers, in a network namespace in which another program kept replacing 2,000 connections.

| Ephemeral ports | Other connections | Failed starts |
|---|---|--:|
| 16,384 to 60,999 | No | 0 of 10 |
| 16,384 to 32,767 | Yes | 0 of 6 |
| 10,000 to 26,383 | Yes | 5 of 6 |
| The same, with the fix | Yes | 0 of 6 |

- **Cause:** the coordinators' ports are chosen seconds before they are bound. If they are in the ephemeral range, an outgoing connection can take one, and the coordinator exits with "Address already in use". The first fix assumed that the range starts at 16,384 or above.
- **Fix:** on Linux, the ports are chosen below the machine's actual range.
- **Second fix:** a range that starts below 1,524 leaves too few ports below it. There, each chosen port is left in `TIME_WAIT`, so Linux assigns it to no other socket for 60 s, while the coordinator can still bind it. With the range 1,024 to 16,383 and 3,000 changing connections, 3 of 4 starts failed on a port before, and 0 of 10 after. One start before and two after exceeded the script's 40 s timeout, while two clusters shared three busy cores; six starts of one cluster alone took 21 to 29 s.
- **Third fix:** `TIME_WAIT` did not protect a coordinator that was stopped, or that needed over 60 s to start. With such a range, a new cluster's coordinators now listen on 127.0.0.2 instead. Linux gives loopback connections the source 127.0.0.1, so a connection with the same port number does not conflict. This replaces the second fix. Reserving the port on 127.0.0.1 would need root, or a process that outlives the cluster.
- **Measured:** with the range 1,024 to 65,535, a stopped cluster restarted and ran jobs after connections had taken six of its nine port numbers. The other three were in `TIME_WAIT`.
- **Limit:** an existing cluster keeps its addresses. Another program's listener on all addresses can take a port, now also in a cluster's first 60 s. The error names the port.
- **Test:** `LocalPortsTest`; two of its cases failed before the first of these fixes, `noOutgoingConnectionTakesAPortOfANewCluster` before the second, and `noOutgoingConnectionTakesAPortOfAStoppedCluster` before the third, with "Address already in use". The last two required that no connection gets the port number. They now force a connection to get it, and require that the coordinator's address can be bound meanwhile.
