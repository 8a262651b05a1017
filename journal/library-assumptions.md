# Assumptions about Ratis, Netty, oneDNN and the HTTP server

The coordinators and the transport were compared with the source of each library. [raft-recovery.md](raft-recovery.md) has the earlier
findings in Ratis, and [format-assumptions.md](format-assumptions.md) covers Parquet, S3 and `.npy`.

## Ratis 3.3.1

Read: `RaftServerImpl`, `ServerState`, `StateMachineUpdater`, `SnapshotInstallationHandler`, `SnapshotManager`, `GrpcLogAppender`,
`ReadIndexHeartbeats`, `PendingRequests`, the segmented log with its writer, and parts of `LeaderStateImpl` and `RaftServerProxy`.

| Assumption | Finding | Action |
|---|---|---|
| A `LINEARIZABLE` read confirms the leader with a majority. | Wrong. Only the first read of each commit index does. A leader without followers kept answering until it stepped down, so it could deny a job that its successor had accepted. | `LeadershipCheck`, see below |
| A member may truncate its log just before Ratis installs a snapshot. | Wrong. It may still lead its old term and append again, which restores the stale tail that the truncation removes. The test checks the order; the race was not reproduced. | It first follows the sender's term. |
| No request writes to the directory after `close`. | Wrong. Ratis does not wait for a snapshot that is being installed. `RaftFuzzTest` found it with seed 804. | The filter closes first, and waits up to 10 s. |
| A member outside the configuration has lost its disk. | It may be a replaced machine. That evicted its running successor, whose restart would have evicted it in turn. | Only a new disk evicts a running member at another address. |
| A failed proposal succeeds later. | Not above 16 MiB. The leader would have proposed such a manifest without end. | The job fails with the reason. |
| The largest manifest fits. | Holds. At about 60 bytes a block, the limit is 250,000 blocks or more; 16 partitions on each of 1,000 workers need about 1 MB. Three members committed 16 MiB in 0.2 to 0.4 s on loopback. | None |
| Committing a snapshot's last entry makes Ratis skip it (b997735). | Holds. Equal term and index imply equal earlier entries. The reply resets the leader's next index to 1, and the end of the transfer corrects it. | None |
| One submitting thread keeps the order, and the event loop no longer waits (8f9121b). | Holds. The remaining calls on the loop only read the role and the configuration, or signal an appender. | None |
| An append is acknowledged only after its sync. | After a truncation, Ratis completes some writes early. It holds here because the last write of a request is synced, and requests run one at a time. | None |
| An installed snapshot is synced before its reply. | Wrong; it is synced when it loads. A power loss in between leaves an old or corrupt disk, from which the member recovers. | Corrected the docs. |
| gRPC demands a client certificate. | Holds (`ClientAuth.REQUIRE`). | None |

Left as it is: an interrupted transfer of a snapshot leaves its directory under `tmp` until the member is replaced.

### Confirming the leader for each read

The earlier test of a leader without a majority passed because it had not read before the followers stopped. Each figure below is one run
of three members in one process, on a busy machine, with a heartbeat interval of 150 ms.

| Option | Outcome |
|---|---|
| An empty log entry for each read | Not built. Every status poll would cost a sync on each member. |
| Ratis's `triggerHeartbeat` for each read | A triggered request carries no entries. Beside 32 readers, a write took 25 ms at the median and 1.3 s at the 99th percentile. Not committed. |
| Any request created after the read counts, and a heartbeat is sent only if there are no entries | Chosen. The same writes took 6 and 17 ms. A read takes 1 to 3 ms. |
| Keeping Ratis's own check as well | Over 1% of the reads that followed a write waited for a periodic heartbeat, probably because Ratis clears a trigger that arrives during a send. It is off. |
| A wake-up signal that cannot be lost (948bf7f) | The first guess for those waits, and wrong: it changed nothing. Removed. |

## Netty 4.2.22

Read: `unix/Errors.java`, `netty_unix_errors.c`, `AbstractChannel`, `SslHandler.handlerRemoved0`, `SingleThreadIoEventLoop`,
the JDK's `InetAddress`, and tcp(7) on `TCP_USER_TIMEOUT`.

| Assumption | Finding | Action |
|---|---|---|
| A refused connection's message contains "refused". | Wrong. The text comes from `strerror_r`, which the locale translates, and Netty appends the host name. An exit would be detected only by the 10 s timeout. | Match the error number, which the epoll transport puts in the message. With NIO, use the exception type. |
| An overloaded peer never triggers `TCP_USER_TIMEOUT`. | Wrong. A zero receive window counts too. The cost is a reconnection and a resend. | Corrected the comment and the docs. |
| `SslHandler` can be removed once the last write has completed. | Holds. Removal fails pending writes, and there are none. | None |
| A full send queue drops whole messages and recovers. | Holds at both limits; it had no test. | Two tests |
| A task that queues itself again lets sockets and timers run. | Wrong. Netty 4.2 runs queued tasks for up to 1 s first, so a large message to a fast reader blocked the loop. | The flush continues from a timer. |
| A name lookup on a virtual thread blocks no other one, even with one core. | Holds. The resolver adds a carrier thread while it blocks. | None |

One node sent 8 MiB messages on loopback while it answered pings from a third. The runs alternated, on a busy machine. The lower
throughput was accepted, since a link between machines carries a small fraction of it.

| Flush continues from | MB/s | Ping, median ms | Ping, 99th percentile ms |
|---|--:|--:|--:|
| A task | 1,563; 1,439; 1,613 | 3.9; 3.6; 5.1 | 191; 105; 111 |
| A timer | 1,246; 1,420; 1,510 | 1.0; 1.0; 1.0 | 7; 8; 7 |

Treating every `ConnectException` as a refusal was rejected: epoll uses that type for `EADDRNOTAVAIL` too, so port exhaustion would report
a live peer as exited. The message format is not an API, but `reportsExitWhenPortRefuses` fails if it changes. No translated locale was
run; the test uses a constructed message.

## The JDK's HTTPS server (25)

Read: `ServerImpl`, `ExchangeImpl.close`, `SSLStreams` and the request body streams. No code changed.

| Assumption | Finding |
|---|---|
| A body that is shorter than its `Content-Length` is an error, so no truncated block is stored. | Holds. |
| `Content-Length` is a valid number when the handler runs. | Holds. The server also rejects it beside `Transfer-Encoding`. |
| `maxReqTime` does not end a long poll. | Holds. It stops counting once the body is read. It does count an upload's wait for one of the eight permits. |
| A client that disconnects frees one of the 4,096 connections. | Holds. If it disconnects while the server discards a refused body, that takes until `maxReqTime`. |

## oneDNN 3.13

Read: the headers and the exported symbols of the shipped library, and `brgemm.cpp`, `brgemm_utils.cpp` (the first third of each), `cpu_isa_traits.cpp`
and excerpts of `brgemm_types.hpp` and of the kernel's constructor. Those sources came from other commits than 3.13.

| Assumption | Finding |
|---|---|
| The constants for data types and instruction sets | Hold, by the shipped headers. |
| The constants for a strided batch and the row-major layout | Hold in every version that was seen. They are internal, so the self-test and `ScoreBatchTest` remain the check. |
| The argument lists of the four C++ functions | Hold. A mangled name encodes them, so a change fails the lookup and selects the Java kernel. Another version already has a 64-bit batch size. |
| There is no public interface to these kernels. | There is an experimental one, but this build leaves `DNNL_EXPERIMENTAL_UKERNEL` undefined. |
| The descriptor may be freed once the kernel exists. | Holds. The kernel copies it, and it owns memory only with post-operations. |
| The descriptor needs no constructor, and zeros do. | Not confirmed field by field. The products are exact in tests from 1 to 16,383 dimensions. |
| A kernel is thread-safe and starts no OpenMP threads. | Holds. `brgemm_kernel_execute` passes all state in a structure on its stack, and calls the generated code directly. |
| The limit on the instruction set excludes AMX. | Holds. `set_isa_impl` asks `mayiuse`, and the call overrides the environment variable. |
| Setting that limit succeeds. | Only once in a process. A second class loader gets status 2 and falls back to the Java kernel with a warning, which a benchmark reproduced. A worker loads the class once. |
| Without VNNI, 7-bit rows cannot saturate. | Holds. A 16-bit sum of two products is at most 2 x 127 x 127. |
| The 32-bit sums cannot overflow. | Holds. 16,384 x 255 x 127 is below 2^29. |

## A result counted as exported too early

Exported results expire, and the others stay. But the leader counted an export once the workers had written the staging directory, or once
it had served the last block. A client that then failed or was interrupted left no output, and the only copy expired 20 exports later.
The client now marks both kinds as staged, and confirms after the rename. That costs one log entry. A lost confirmation only keeps the result.
Making every client confirm was rejected, because the results of existing HTTP clients would never expire.
