# Writing and hedging blocks

## Problem

An import writes every byte twice, with fsync, on workers that have one core. A slow or paused target must not delay it, and a busy healthy
cluster must not add to its own load with hedges.

## Direct or buffered I/O

`ReplicationBenchmark` with 4 stores that each write 16 blocks of 20 MB in two copies: 2.56 GB on one disk. One cold JVM on 4 cores of a shared
AMD EPYC virtual machine with ext4 (load average about 40 on 32 cores). Three alternating runs. No block was moved by a hedge in any of them.

| Writes | Wall ms | CPU ms | System CPU s, whole process |
|---|---|---|---|
| Direct I/O, then fsync | 2402, 2391, 2361 | 5860, 4390, 4550 | 3.3, 1.7, 1.7 |
| Buffered, then fsync | 4570, 2822, 3338 | 12540, 6490, 8110 | 9.6, 3.6, 5.4 |

Direct I/O won by 1.4x in wall time and 1.8x in CPU time. Its cost is that the first read of a replica comes from the disk. The buffered path
remains in `FileDisk` for file systems without direct I/O.

The result, 1.07 GB/s, is two thirds of the 1.6 GB/s that one plain direct write reached on this disk. The remaining CPU time is mostly JVM
warm-up: the JIT compilers took 38% of the process's samples and the event loops 33%.

Tried with no gain outside the noise (2 stores with 8 blocks each on one core, load average near 100, CPU ms):

| Variant | Four alternating runs |
|---|---|
| As shipped | 2420, 1880, 3130, 3290 |
| Chunks of 1 MiB | 2480, 2890, 2790, 2000 |
| Socket reads and writes of 512 KiB | 2870, 2410, 3370, 3180 |
| Netty's pooled allocator | 3100, 3080, 3270, 1880 |
| No C2 for Netty and storage | 3280, 2910, 3060, 2690 |

These deserve a repeat on a quiet machine.

## Decisions made by reasoning

- **No rename.** Each attempt has its own file name, and the trailer is written last. That saves a metadata update, and a late deletion cannot
  remove a newer copy. In exchange, the inventory syncs every file, because a crashed process can leave one complete but unsynced.
- **The receiver pulls.** One class then serves replication, reads and repair, and a request is the credit.
- **Overtaking, not a deadline.** A deadline from past durations would hedge every write when a shared disk saturates. A write is slow only
  if writes that started later have finished. The threshold of 5 lies between the 3x straggler, which should keep its replicas, and the
  10x one. `BlockHedgingTest` holds these cases in virtual time.

## Wrong guesses

- Overtaking alone never hedges a lone read from a holder whose disk has stalled. Reads now also use past durations, after 2 s.
- Remembering silent peers was meant to make only the first write wait for a paused target. A test showed the second write waiting too: the
  slowness rule had fired at 0.3 s, before the peer counted as silent. A quiet peer whose transfer was late now counts as silent at once.

## Chunks in flight

Beside point replication, the seeding rounds of k-means took seconds, because their messages queued behind chunks. On 104 workers, two runs each:

| Window of a transfer | Import s | Seeding s | Job s |
|---|---|---|---|
| 8 chunks | 13.4, 16.5 | 10.2 (one trace) | 20.1, 22.3 |
| 1 chunk | 11.8, 11.0 | 4.2, 2.0 | 18.5, 17.2 |

The runs with 8 chunks came first, so warm-up may explain a part. Shrinking the window itself failed three cases of `BlockHedgingTest`: every chunk then
waits for a disk write, and remote copies look slow beside local ones. So the window is unchanged, and a second limit of 4 chunks for each receiver applies
to those that are requested but not received. That form was not timed alone.

## Deleting a dataset

Some jobs ended 2.5 s after their last task. The suspect was the deletion of the previous job's blocks, on ext4 mounted with `discard`.
A script deleted 96 files of 20 MB while it created and synced small files:

| Concurrent deletions | Seconds for all | Slowest small fsync, ms |
|--:|---|---|
| 96 | 0.41, 0.44 | 218, 347 |
| 24 | 0.43 | 135 |
| 3 | 0.45 | 21 |

The device frees 4.5 GB/s at any concurrency. So the 15 GB of `box` take 3.3 s, during which deletions held all 12 disk threads of every worker.
Since 8e50b7f a worker deletes one file at a time, and then pauses for four times as long, up to 0.1 s. The gain for whole jobs was not timed alone.
The first version reported queued files as used space, which could make admission refuse the next job on a nearly full disk.

## The CPU time of encrypted replication

`ReplicationBenchmark`, changed to use TLS and to repeat: two stores on one core, with a one-thread worker's JVM options but no AOT cache.
CPU ms for 320 MB of blocks, as the median of three runs:

| Variant | First time | Second | Fourth |
|---|--:|--:|--:|
| No TLS | 2030 | 940 | 1010 |
| TLS | 3060 | 1450 | 1220 |
| And no leak detection | 2590 | 1380 | 1320 |
| And also Netty's pooled allocator | 2520 | 1390 | 1230 |
| TLS, and compile thresholds 20 times lower for Netty | 3080 | 1200 | 990 |
| TLS, thresholds 50 times lower, and no C2 for Netty, Protocol Buffers, `transport` and `storage` | 2440 | 1120 | 1070 |

The cipher took 3% of a cold profile, and the Java part was flat. The best variant would save a warm worker 0.3 s a job at most, so none is applied.

## The rules in full

The receiver of a block requests it in chunks of 1 MiB, at most two ahead of what it has written, and verifies the checksum before it
writes the trailer. A worker's incoming replicas share 16 MiB of buffers.
Between hosts, a chunk of float32 values of similar magnitude is packed to seven eighths, without loss.

Each kind of operation has its own queue, so a commit's small blocks do not wait for an import's replicas.

A transfer is **hedged** with the next candidate worker if its peer fails, answers no ping, or takes five times as long as similar transfers. The first to finish counts.
Load that slows all transfers alike causes no hedge. A transfer fails after 10 s without progress, or 60 s if the peer answers pings.

### Damaged disks

| Check | When | Result of a failure |
|---|---|---|
| Inventory | At start, before the worker registers | Incomplete and corrupt files are deleted. Only verified, synced blocks are reported. |
| Read | On every read, download and repair, against the manifest's length and checksum | The block is reported lost, and the reader uses another holder. |
| Mapping | After each task that has read a mapped range, before its result counts | The block is reported lost, and the stage restarts from its checkpoint. |
| Scrub | Continuously, at 1 MiB/s and at most one block every 2 s | The block is reported lost, and the next one is checked at once. |

The leader repairs a lost block from another copy. A file is not counted as a copy, but is not deleted either, if it gives a read error, differs from
the manifest, or cannot be opened while `disk-id` can. The inventory and the scrubber use direct I/O, so a cached page hides no damage.

An I/O error is no proof of loss. The worker reads such a file again every 5 s, and the leader counts it again if the block lacks copies.
Meanwhile the log marks the copy as unreadable, and it is treated like one on a worker that is down: jobs use another copy, recompute, or wait and name that worker.

`StageBlocks.read` returns a private copy. `StageBlocks.mapBlock` returns a `BlockContent`, which may be a mapping and has a checksum for every 16 KiB.
Code that reads it must use `decodeVerified` or `verifyAfter`. Points, edges, graph checkpoints and uploads are mapped.
A read fault in a mapping restarts the stage even if the verification then passes, at most 100 times for each job and worker.
Remote readers share one mapping and verify what they receive. A new download verifies that mapping again if it is 2 s old.
