# Where the time goes in the page-level night

## Question

The [rehearsal](page-rehearsal.md) verified in 393 s on 32 machines. It cannot show what grows with the machine count: a worker's changes and totals
combine less, an exchange has more hops, a k-means round moves nearly every centroid, and the slowest of 250 machines is slower than the slowest of 32. So, at full size:

1. Does the night complete and verify, and how far is each phase from its limit?
2. Are the machines busy, in a long tail, or waiting for each other?
3. After the changes that this suggests, what remains, also under preemption?

## Method

`bin/benchmark machines --workload page --worker-option ephemeral --skip-means`, under `rotating`, with seed 1: 250 workers and 3 coordinators on virtual machines of 4 cores
(AMD EPYC family 26) and 16 GiB, 2 ms apart. That is the full size. `bin/benchmark profile` [measured](time-profile.md) the shares once a second on each machine.

## The limit

Core-seconds of one machine, which has 512 million edges, 20 million vertices and 400,000 points. A MB sent costs 9 ms of a core outside the process, as measured.
The limit assumes that all 4 cores are always busy.

| Stage | Computing | Sending | Limit, s |
|---|---|---|--:|
| Graph import | 11 GB of text, decompressed at 1.5 GB/s and parsed at 2 GB/s, and 2 ns an edge to lay it out: 14. These rates are assumed. | A second copy of 1.6 GB: 14 | 7 |
| PageRank iteration | 12 steps at the prototype's 3.7 ns an edge: 23 | For 73 million cut edges, 12 bytes of changes and one total of 8; a copy of the ranks: 15 | 9.5 |
| Export | 0.65 GB of text: 4 | | 1 |
| k-means | 2.25 unpruned passes, which is what [the search](kmeans-large-k.md) needs, at the peak of 420 GMAC/s: 82 | A copy of the points, and 20 updates of 100 MB: 24 | 26.5 |
| **Night** | 123 | 53 | **44** |

## First run: 467 s, 10.6 times the limit

ac3dc45d with the collector settings of f72702dd, on new JVMs without a warm-up. Ranks and labels verified. PageRank took 330 s, and k-means 137 s.

Times are from the job's start. Shares are percent of core time, from the previous phase's 90% to this one's. Computing includes the collector and the compilers. Sending
includes the protocol thread, the kernel and the tunnel. The rest is CPU time that the host withheld.

| Phase | Half, s | 90% | Last | Computing | Sending | Disk | Waiting | For what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| List the input | 4.0 | 4.4 | 5.3 | 9 | 11 | 11 | 65 | The listings of others | Waiting |
| Parse and collect | 42.2 | 47.3 | 57.3 | 26 | 6 | 1 | 64 | Slowed workers: half had parsed at 14.9 s, but collecting began at 31 s | Fetches from slowed workers, and splits that were parsed again |
| Index | 61.1 | 61.5 | 63.0 | 41 | 11 | 1 | 41 | Transfers, and the previous phase | |
| Resolve | 67.9 | 68.7 | 69.5 | 20 | 15 | 1 | 59 | Transfers, and the previous phase | |
| Build and copy | 95.4 | 101.1 | 105.6 | 12 | 25 | 2 | 53 | Second copies, at 92 MiB/s | Waiting for transfers, in 20 of 25 |
| Iterate, from 108 s | 315.4 | 315.5 | 319.7 | 28 | 25 | 1 | 42 | Transfers, mostly of totals: 20 s passed before the first sweep | Recovery from two false deaths |
| Certify | 321.9 | 322.5 | 323.6 | 21 | 8 | 1 | 68 | Others | |
| Export | 328.5 | 329.0 | 329.5 | 34 | 11 | 7 | 46 | Messages | |
| Read the points | 2.9 | 3.4 | 4.9 | 36 | 26 | 4 | 31 | Others | A host that withheld CPU time, or the schedule |
| Seed, and the first map | 41.5 | 42.3 | 43.4 | 39 | 10 | 1 | 47 | Seven passes of seeding, until 27 s | Waiting, in 22 of 25 |
| The other rounds | 133.0 | 133.0 | 133.3 | 55 | 13 | 0 | 28 | The next model | Slowed workers, by about 1.5 s a round |
| Export | 136.1 | 136.1 | 136.1 | 3 | 19 | 5 | 69 | The centroids' transfer | |

**The machines mostly waited.** The compute threads' CPU time would fill all cores for 65 s of PageRank and 62 s of k-means. So the work went into coordination, not kernels:

- The iteration sent 2.3 TB, of which totals were 1.1 TB and changes 0.4 TB, in 25 million messages. It made 29,416 moves of about 17,000 units.
- A worker's protocol thread was busy for 77 s. On two slowed workers its backlog delayed the heartbeats for 10 s, and they were declared down.
- Each barrier of the import waited for the three slowed workers.
