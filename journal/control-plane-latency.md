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
