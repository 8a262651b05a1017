# Where the control plane spends a short job's time

## Problem

Once a PageRank takes seconds, the steps between submission, stages and exit count.

On 24 local workers with three coordinators (2099f92, a loaded 32-vCPU machine, no AOT caches), the logs of three jobs in a row gave:

| Step, in ms | First job | Second | Third |
|---|--:|--:|--:|
| Client start to submission | 686 | 753 | 639 |
| Submission to a worker's import attempt | 69 | 28 | 22 |
| Decision to iterate to a worker's attempt | 16 | 15 | 22 |
| Completion to a worker's export attempt | 111 | 82 | 89 |
| End of the export to the client's exit | 67 | 56 | 55 |

The guess was that heartbeat waits and polls matter. They do not: the client's poll returns on the event, and a probe or the end of an attempt gets an immediate reply. On a small cluster only the client's start is large.

## What grows with the cluster

The cluster simulator ran a one-round k-means with 16 partitions a worker, and its export. For this measurement each sender was limited to 50 MB/s plus 20 µs a message. These are **simulated** times of one seed. They leave out parsing, compression and TLS handshakes.

| 800 workers | 2099f92 | ab242fd |
|---|--:|--:|
| Assignment of the import | 48 kB | 20 kB |
| Submission until the last worker has it | 87 ms | 41 ms |
| Assignment of the iteration | 772 kB | 136 kB |
| Layout sent until the last worker has it | 284 ms | 63 ms |
| Job, as the client sees it | 628 ms | 364 ms |
| Export, likewise | 158 ms | 98 ms |
| Job and export on 100 workers | 316 ms | 270 ms |

| Change | Its own gain |
|---|---|
| Deflate the assignment, which also makes the tree wider | First copy sent to last copy sent: 264 to 59 ms |
| Reconcile at once after a log entry, not after 10 µs for each worker | 8 ms for each entry at 800 workers, such as 9 to 1 ms from submission to the attempt |
| Forward an assignment before decoding it | Not measured. It takes one parse of the whole manifest off each level. |
| Deflate the input listing | Not measured |
| No directive to all workers when a job ends, and no equal directive in answer to a reply (2b775c0) | The leader's messages at 200 workers: 1,338 to 916 for the job, and 637 to 438 for the export. No simulated time. |

In a profile of that simulation, parsing assignments had 292 of 1,445 samples, and all of the leader about 35. So the leader's own code was left alone.

## Not built

| Option | Why not |
|---|---|
| Submit the export together with the job | It would save about 80 ms, but changes the HTTP API and who owns the staging directory. |
| Send each worker only its own partitions | Takeover and export read the whole manifest. |
| Compress the two commits of an import | They take 14 ms each to send, and the log would need a new format. |

## Listing 12,800 files

At 300 machines and 4,800 files, the median worker began to read after 0.45 to 0.5 s. At 800 there are 12,800 files in two copies, and a `_MANIFEST` on every machine.

| Change | Its own gain |
|---|---|
| Hosts send their manifest's checksum. Only the root parses one, unless copies differ. | Not measured. It takes a parse of 12,800 lines off each worker, and 770 kB of text off each message. |
| The root merges with one sort instead of rebuilding a map for each child, and plans once instead of twice | Not measured |
| No regular expression for compression suffixes (4f0c80e1) | 36 to 3 ms a worker, in a profile of 800 simulated machines |

The sort introduced a wrong result: it also reordered uploaded files, which are found by their index. A review found that, and daa6f366 has the fix.

In that simulation, with one machine dead, both jobs completed. Planning the splits still takes 14 ms of warm code on each worker, and grows with the file count.
With 16 partitions a worker, the simulation ran out of its 10 GiB while decoding the assignment, so listing and manifest take a worker about 12 MB or more.

The import's manifest remains one Raft entry, and each worker still sends the leader two heartbeats a second. On 1,000 workers the busiest coordinator used 0.4 to 0.45 cores,
compilers included.

On 100 separate machines, the leader's one loop thread was busy for 10 to 13% of a PageRank, which would nearly saturate it at 800. Nearly every heartbeat caused a reconciliation,
which visits every worker: 15% of the loop's samples even at 30 workers. Now only an answer to a probe, a first heartbeat in a term or a final report does. Routine heartbeats
leave it to the tick, so 800 workers cause 10 a second instead of up to 125. The gain was not timed.

## 800 separate machines

One first night, with three coordinators. All workers were up 57 s after the plan's start, input generation included, and 11 s after the cluster's.

| Seconds | PageRank | k-means |
|---|--:|--:|
| Whole command | 38.6 | 48.9 |
| The leader's loop thread, CPU | 8.5 | 14.2 |
| Listing and merging, behind the slowest host | 0.54 | 0.39 |
| Validating on the root | 0.25 | 0.22 |
| Planning the splits: mean; on the workers that finished reading last | 0.15; 0.4-1.5 | 0.20; 0.5-0.6 |
| Last import task to the first of the iteration | 0.5 | 0.6 |

So the leader was far from saturated, but planning took ten times as long as in the warm simulation, and slow workers then spent up to 0.2 s more before their first read.
The root now sends each file's readers and whether it is compressed, so that no other worker derives them. That change was not timed alone.

## Clocks

The clocks of 300 machines differed by -120 to +170 ms, more than many steps take. The leader now shifts each worker's spans by the least difference between the arrival and the
send time of its last 32 heartbeats (09803660). The remaining error is the least one-way delay.
