# 1,000 workers on one machine

All runs: 32 cores and 125 GiB, shared with other work except at 1,000 workers. Unless a row says otherwise it is
one run, so the counts are informative and the times are not. The three cluster sizes ran on successive builds.

## Memory of a small worker

At 135-150 MB each, 1,000 workers did not fit. The suspects were Netty arenas, TLS buffers and threads. They were
minor: `smaps` showed 51 MiB of private pages in the class archive, which the JVM relocates to a random address by
default. Native memory tracking does not show that.

Mean anonymous memory of 40 workers, in MiB:

| Options | Idle | After both jobs | Kept |
|---|--:|--:|---|
| Before | 97 | 131 | |
| `ArchiveRelocationMode=0` | 59 | 98 | Yes. The archive loses address randomization. |
| That, and one pooled Netty arena with 512 KiB chunks | 57 | 92 | For small workers |
| That, and heap free ratios of 20-30% instead | 53 | 97 | No |

## Other obstacles

| Problem | Evidence | Change |
|---|---|---|
| Process ids | 32 threads a worker would exhaust `pid_max` = 32,768. | I/O threads scale with memory: 23 threads. |
| Repeated registrations | Starting 300 workers wrote about 6,600 Raft entries. | The leader proposes each once: about 1,000 for 1,000. |
| Connections never closed | Each job added peers. | Idle data connections close after 60 s. The gain was not measured alone. |
| Starved coordinators | The first run of 1,000 reached Raft term 12 in one job. | Workers run at nice 19: term 1 throughout four jobs. Autogroup scheduling ignores nice across sessions, so this needs workers that share one, as in a temporary cluster. |
| Handshake race | That run logged 457 invalid frames. Netty deferred the listener that removes TLS on a same-host link, and TLS read plain text first. | Reading pauses until the removal: none in the next run, which also had the previous change. |

## Growth with the worker count

`bin/benchmark scale`: 10M edges, 1M x 16 points, k = 100, 10 rounds. Every result verified, and no running worker
was declared down. A/B is the median and the maximum worker. Sockets include those of the preceding jobs.

| Workers | Job | Killed | Import + iterate s | Sockets | MiB | Frames a round | Largest entry KB | Leader CPU s | Repair entries |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 100 | PageRank, cold | 0 | 9 + 11 | 206/213 | 90/98 | 198 | 24 | 5 | 2 |
| 100 | k-means, cold | 0 | 1 + 14 | 210/285 | 96/107 | 189 | 24 | 3 | 3 |
| 100 | PageRank | 10 | 2 + 5 | 210/285 | 95/111 | 164 | 24 | 2 | 8 |
| 100 | k-means, cold, new cluster | 10 | 3 + 20 | 48/130 | 89/93 | 201 | 24 | 7 | 4 |
| 300 | PageRank, cold | 0 | 19 + 20 | 92/145 | 85/93 | 71 | 71 | 9 | 3 |
| 300 | k-means, cold | 0 | 2 + 52 | 132/403 | 92/107 | 692 | 72 | 6 | 3 |
| 300 | PageRank | 10 | 7 + 14 | 135/404 | 90/108 | 73 | 71 | 4 | 8 |
| 300 | k-means | 10 | 3 + 33 | 159/465 | 95/104 | 609 | 72 | 5 | 9 |
| 1,000 | PageRank, cold | 10 | 85 + 147 | 186/249 | 93/103 | 227 | 231 | 80 | 98 |
| 1,000 | k-means, cold | 10 | 9 + 90 | 94/1,124 | 96/106 | 376 | 238 | 29 | 47 |
| 1,000 | PageRank | 0 | 29 + 36 | 185/1,241 | 97/111 | 124 | 231 | 16 | 0 |
| 1,000 | k-means | 0 | 5 + 39 | 170/1,135 | 94/111 | 315 | 238 | 15 | 51 |

- k-means frames grew faster than N up to 300 workers. Commit 9a68bb0, which scales probe delays with the round,
  precedes the run of 1,000.
- At 1,000, PageRank's ten victims held every copy of a block, so the job waited until the benchmark restarted them.
  Two copies do not tolerate ten arbitrary failures.
- Linear in N: one worker's sockets once a k-means job had run, and the largest Raft entry (60 bytes a partition). The first was the
  [export collector](export.md), fixed in e0075fd. The second stays: a manifest must name its blocks, and its cost for each worker is constant.

## Grid against direct links

100 workers with warm JVMs; one run of the grid, two of direct links:

| Links | Median sockets | PageRank frames a round | Iterate s | k-means frames a round | Iterate s |
|---|--:|--:|--:|--:|--:|
| Grid | 57 | 27 | 2.5 | 95 | 4.0 |
| Direct | 208 | 147, 159 | 2.4, 3.7 | 265, 327 | 2.8, 3.7 |

The times do not separate them at this size. Direct links were not run at 300 or 1,000.

## Fifty nightlies

`bin/benchmark soak --edges 2m --points 200k`, 4 workers:

| Nightly | Seconds | Worker MiB | Coordinator MiB | Blocks MiB | Raft KiB |
|--:|--:|--:|--:|--:|--:|
| 10 | 2.1 | 392 | 302 | 39 | 276 |
| 30 | 0.9 | 392 | 342 | 38 | 823 |
| 50 | 2.2 | 397 | 357 | 40 | 1,148 |

Ratis purges whole 4 MB segments, so this run ends before the first purge and does not show the log's plateau. A longer run, in `docs/scaling.md` at 637f048, does.

## Admission

| Case, 4 workers | Outcome |
|---|---|
| Web, hashed, sparse and random graphs of 20M edges, near the admission limit | Complete |
| Six jobs at once, with 700 MiB a worker | All complete. Peak RSS is 1.2 GiB, mapped files included. |
| A job that exceeds the cluster (2 workers) | Refused in 0.3 s, with the numbers |
| 200,000 x 768 points, k = 2,000, 330 MiB a worker (before 423e495) | Admitted, then fails with `OutOfMemoryError`. The estimate omits the model and its sums. |

## Memory while iterating

| Share of one worker | Target MiB | Live heap and native MiB | Anonymous resident MiB |
|---|--:|--:|--:|
| 4M edges | 95 | 55 | 344 |
| 667,000 x 128 points | 552 | 445 | 881 |

The gap was mostly a young generation of 512 MiB. Ranges of three runs, with the three sizes side by side, 4 one-thread
workers, 20M edges and then 2M points:

| Young MiB | PageRank s | Peak MiB | k-means s | Peak MiB |
|--:|--:|--:|--:|--:|
| 512 | 2.9-5.0 | 443-452 | 22.9-24.7 | 895-897 |
| 128 | 3.1-4.6 | 326-330 | 22.3-24.5 | 634-688 |
| 32 | 3.0-4.6 | 250-256 | 23.5-25.4 | 735-756 |

One-thread workers now use 128 MiB. Resident memory still misses the target.

## Coordinator memory over many nightlies

Resident memory still rose after 700 small nightlies, so a leak was suspected. Heap histograms of one coordinator at eda69d3 show none:

| Nightly | Live heap, MB | Job records | Cached Raft entries | Anonymous memory, MiB |
|--:|--:|--:|--:|--:|
| 281 | 30.4 | 1,023 | 3,367 | not read |
| 572 | 37.8 | 1,023 | 11,356 | 379 |
| 744 | 32.6 | 1,022 | 4,692 | 364 |

Job records stop at their retention limit, and the heap then follows the Raft log, which is purged a segment at a time. The rest is the JVM's:
C2's code alone grew from 2.7 to 8.2 MiB between nightlies 53 and 744.

## The nightly's model on 1,000 workers

With k = 2,000 and 128 dimensions, the median of 60 workers peaked at 132 MiB of anonymous memory. The machine has room for about 115.
One worker had 61 MiB of heap, of which 22 to 25 were live, 25 of `malloc`, 23 of written pages in the AOT cache, and 10 of compiled code. oneDNN's library had 1.

Peak of the mean worker, in MiB, one run each:

| Configuration | Workers | Peak | Kept |
|---|--:|--:|---|
| Before, with `--worker-memory 104m` | 9 | 123 | |
| No replay of AOT profiles, and trimming `malloc` every 2 s | 9 | 121 | In the last row |
| An AOT cache without linked classes | 9 | 124 | No. It writes 7 MiB less, and metaspace and code take that back. |
| A full collection from 40 MiB below the limit, and a heap that shrinks (ac301c40) | 16 | 103 | Yes. The collector alone fills the heap before it collects. |
| That, the second row, and C1 thresholds five to ten times higher (0f7dc9a9) | 16 | 98 | Above 8 workers a core |

The first run of 1,000, at 5f973770, did not fail for memory. PageRank was still iterating after six minutes, with 4,500 logged handshake timeouts. Reading the code gave two causes,
which were fixed together, so their shares are unknown:

- With such noisy times, many workers counted as slow, and the substitutes of their relays opened connections off the grid.
- Any worker restarted the step after a neighbor's silence of under a second, and each restart loads every worker. The delay now doubles with each restart (7d48e892).

One run with both fixes, on an otherwise idle machine: 10 million edges, 1 million points, 3 rounds after seeding. The cluster started in 85 s. Both results matched the references,
no worker was declared down, and at least 19 GiB stayed available.

| Job | Import + iterate s | Sockets | MiB | Frames a round | Largest entry KB | Leader CPU s |
|---|--:|--:|--:|--:|--:|--:|
| PageRank, cold | 149 + 120 | 117/215 | 78/85 | 143 | 347 | 118 |
| k-means, cold | 17 + 228 | 102/217 | 105/114 | 2,587 | 366 | 103 |

Each worker had 7 CPU seconds for each job, so these are times of cold JVMs. The run still logged 814 failed handshakes and 21 restarts of a step, and an export restarted.
The frames of k-means are divided by 3 rounds, although they include seeding; their kinds were not counted.

## The columns of `bin/benchmark scale`

| Column | Meaning |
|---|---|
| `sockets`, `threads`, `MiB` | The median and the maximum of the workers' sampled peaks. Memory is anonymous resident memory. |
| `messages/round` | Frames that one worker sends in a round, acknowledgements and probes included |
| `Raft entries`, `max entry B` | Entries since the previous job. `--json` lists them by kind. |
| `leader CPU s` | CPU time of the busiest coordinator |
| `false failures` | Declarations that a running worker is down |
| `repair entries` | Raft entries that change replicas, including those for the third copy of results |

Scenarios share a cluster, so the first runs on cold JVMs, and sockets stay open for 60 s after their last use.
`kill` ends 10 evenly spaced workers during each job, and restarts them before the next.

Both jobs on 1,000 workers with the nightly's model took about 11 minutes on 32 cores at b61454a7. The command stops its cluster when under 4 GiB or 2,000 process ids remain. With more than 8 workers a core, the launcher runs workers at nice 19 and lets them compile less.
