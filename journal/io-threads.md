# Sockets beside the protocol thread

## Problem

Sockets, TLS and framing ran on the one protocol thread. A `page` worker sends and receives about 20 GB in a night, and a simulation of k-means had made that thread its limit.

## Design

A worker with several compute threads has one I/O thread for every four. A channel stays on its I/O thread from the connect on. That thread takes frames from the link's
queue, under a monitor, and passes events to the protocol thread in batches through a bounded inbox. One-thread workers and coordinators have no I/O thread, and take the earlier path.

| Option | Verdict |
|---|---|
| Register the channel again after the handshake | Not built. Handshakes would stay on the protocol thread, and the move would race with the removal of TLS on same-host links. |
| One Netty task for each message | Not built. Netty runs timers only when its task queue is empty, or once a second, and the queue would have no bound. |
| Control connections on the protocol thread (62eb9891) | Replaced: see the false failures below. |

## CPU time

`NetworkBenchmark`, both ends in one JVM on 4 cores of a Xeon at a load average above 100. Process CPU ms for each MB of 1 MB messages, in the last two of three warm passes of one run:

| Link | No I/O thread | One at each end |
|---|---|---|
| Same host | 1.8, 1.5 | 1.7, 1.6 |
| Encrypted | 2.1, 2.2 | 2.5, 2.4 |

20,000 small round trips took 4.0 and 4.7 s of CPU time without I/O threads, and 10.2 and 7.9 s with them, in cold JVMs. So one-core workers keep one thread.

Of the encrypted profile, the kernel had 34%, BoringSSL 18%, copies to and from the heap 20%, and `memmove` and `memset` 15%. The kernel and the cipher make a roofline of 1.25 ms a MB.
Pooled native payloads could save at most 1.1 ms a MB. The machines' network takes 9 ms outside the process, so that is a tenth of a byte's cost, and every receiver would have to release its buffers. Not built.

On 250 machines the I/O thread took 2 to 5% of a machine's cores in PageRank's iteration, which the protocol thread no longer carries. The gain for whole jobs was not timed alone.
My guess that this thread limited the night was wrong: before the change it used 16% of a core on 32 machines, and the [collector](worker-memory.md) three times as much.

## Compression

A twentieth of the payloads of a small night (60 million edges; 60,000 embeddings with k = 8,000), as a fraction of their size:

| Payload | `zstd -1` | `lz4 -1` |
|---|---|---|
| Import shuffles | 0.73 | 0.83 |
| Graph blocks | 0.60 | 0.79 |
| PageRank's messages | 0.83-0.85 | 0.97-0.98 |
| Point blocks | 0.72-0.77 | 0.98 |
| Sums and models | 0.92-0.96 | 1.00 |

At an assumed 3.5 ms a MB for zstd at both ends, only blocks would about break even against 9 ms a MB, and faster networks would lose. Not built.

## False failures

On 250 machines, two workers that ran 3x slow were declared down. Their protocol threads were on the CPU throughout, and sent nothing for 6 to 8 s.

| Option | Verdict |
|---|---|
| Run timers ahead of queued actions | Not built. It fails for one long action, and the failure detectors would suspect peers whose answers wait in the queue. |
| Build heartbeats on another thread | Not built. They carry protocol state, and a blocked worker must fall silent. |
| **A busy signal from the I/O thread** (7bc16864) | It is sent while the protocol thread's CPU time grows and the control link is silent. The leader then waits up to 60 s. |

## Block replication

I suspected its windows when the import of 250 machines waited 20 s at 67 MB/s. The machines' counters refuted that: replication had ended after 13 s, at 130 to 160 MB/s each way
with the cores mostly busy, and the disks stalled for 1 to 5% of the time. In the remainder, about 20 machines sent 3 to 8.7 GB of task outputs to all others.

Reading a block back through its mapping cost 0.3 ms of a core for each MB. `MADV_WILLNEED` changed nothing, and `MADV_HUGEPAGE` cost four times as much. Buffered writes moved the same cost from the read to the write.

## What stands in the way

- A byte costs 11 ms a MB in all, so four cores move under 400 MB/s each way. Only the protocols can send less.
- Heartbeats and directives still wait for the protocol thread: the leader saw 1,057 pauses in that PageRank. One-thread workers send no busy signal.
- A stage's small messages wait behind its bulk data to the same peer, because a link is ordered.
