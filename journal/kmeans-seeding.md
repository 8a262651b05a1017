# k-means seeding

k-means|| with two steps of 2k samples compares every point with about 4k candidates. That is four unpruned
passes, where all 31 pruned Lloyd rounds cost nine. It then clusters the candidates on one machine.
k-means++ on a uniform sample is cheap, but misses small distant clusters.

`SeedSelector` draws from the k-means++ distribution itself, by thinning a Poisson process. On the generated
points it needs three rounds: fetch one point, sum the distances to it, and sample about 3k candidates.
That took 0.2 microseconds a point when warm, about 5% of an unpruned pass. The replay for k = 2,000 took 0.15 to
0.2 s warm and 0.5 to 0.8 s in a cold one-core JVM. Every worker replays for itself, so none waits for a straggler.

Inertia after 30 rounds, relative to k-means||, in a NumPy model (mean and standard deviation). The model's
k-means|| has two steps, then weighted k-means++ and ten Lloyd rounds on the candidates.

| Data | Runs | k-means++ | k-means\|\| | Random rows |
|---|--:|--:|--:|--:|
| SIPU a3, k = 50 | 20 | 1.046 (0.082) | 1 (0.088) | 1.293 (0.160) |
| MNIST, k = 50 | 5 | 0.999 (0.002) | 1 (0.001) | 1.000 (0.002) |
| 40,000 generated points, k = 200 | 5 | 0.994 (0.001) | 1 (0.002) | 0.993 (0.000) |

k-means++ is as good in high dimensions. On the two-dimensional set it is 4.6% worse, which is 1.7 standard errors.

## A shorter replay

No other worker can take over a straggler's replay. The last seed is chosen before about half of the candidates have an event, so
candidates are now decoded and searched in chunks, on first use. The seeds are unchanged. The replay took 62 ms against 81 in a warm JVM,
and 190 and 74 against 271 and 109 in a worker's second and third jobs (one run each). All serial work of a job fell from 513 to 372 ms at 768 dimensions,
and rose from 59 to 78 ms at 3.

In a cold one-thread worker, the replay mostly waits for C2, which needs about 1.3 s for the kernel and its callers. A compilation for on-stack replacement
is 0.3 s of that. A warm-up with 27 dimensions instead of 43 (commit e7cdb38) avoided it, but the compiled code then mapped 2 to 5% slower.

## Two rounds instead of three

On 300 machines the three rounds took 3.4, 4.7 and 0.8 s beside replication, for about 0.2 s of work a worker. Each waits for the slowest machine.
The third existed only because the horizon depends on the total inertia.

| Option | Outcome |
|---|---|
| Estimate the inertia from a sample in the first round | Not built. If the sample misses distant points, all of them become candidates. |
| **Each slice assumes 0.85 times the inertia that its own points imply** (ac81c934) | At most a fifth more candidates are expected, whatever the data. The seeds are unchanged. If one slice's mean is 18% above the overall mean, the third round still runs. |
| One round, with weights bounded by norms | Not built. It needs about 5k candidates, and works only for data around the origin. |

The gain in wall time was not measured by itself. Well-separated data took three rounds instead of five.

## Intervals over the workers

At k = 50,000 and 768 dimensions, every worker received about 177,000 candidates, used the first 110,000 or so, and compared each with every earlier seed.
That grows with k squared, and more workers do not help.

A round now replays one interval of time. The partitions send only its candidates, each with its distance to the full batches of the earlier intervals.
The model keeps the next event of each rejected candidate, without its coordinates. A worker compares only an interval's events with each other.

| Three workers of one thread, 400,000 points, on a busy machine | Rounds | Replay on each worker | Seeding in all |
|---|--:|--:|--:|
| One replay (two runs) | 2 | 9.5 and 12.0 s | 12.4 and 14.8 s |
| Intervals of 19,764 events (one run) | 7 | 5.2 s, of which 1.9 s in the first, cold interval | 11.2 s |

The other 3.4 s of products are now spread over the cluster. The seeds were identical at k = 50,000, and identical to release 9d369297 at k = 21,000.
Shorter intervals lose on an estimate: each round waits for the slowest worker's replay. The gain at 250 workers is not measured, and is probably only 2 to 3 s.

## One replay on one root

Seeding took 14 s on 32 machines. First the replay became parallel (db8817e6): a window finds each event's few possible neighbors with the int8 kernel, instead of scanning
up to 255 seeds on one thread. Partitions also drop a candidate that the earlier intervals reject until the horizon.

| 800,000 points, four threads, new JVMs, three seeds in turns | Replay, s | Updates, MB |
|---|---|---|
| Before | 5.8, 4.8, 5.3 | 152, 179, 179 |
| After | 3.3, 2.7, 3.6 | 102, 108, 103 |

The 9.7 s in that commit's message was one run beside a build.

**Wrong guess: that a cheaper replay would be enough.** On 250 machines, seeding then took 22 s with idle cores. A healthy worker replayed an interval in 0.2 s. A worker at a third
of the speed took 1.2 to 2.5 s, and 8.2 s for the first, because it also compiled the kernel and replicated its points. All five intervals waited for it, and no replica existed to steal from.

| Option | Outcome |
|---|---|
| One interval, which every worker replays | Not built. Each downloads 260 MB, and the slow worker would reach the first pass after the others had ended it. |
| One root replays, and publishes the seeds | Not built. That root would send 77 MB to each of 15 groups. |
| **One root replays and publishes row indexes; a sharded round fetches those rows** | Chosen. A slow worker only weighs and sends its own points. |

That is three rounds for the main job. The root gets 263 MB, and replays them in 3.2 s on four cold threads here. It first tests events against 1,024 seeds, which was not timed by itself.
Intervals remain for candidates beyond the memory estimate or 256 MiB. The seeds are unchanged at k = 50,000, and equal those of 9d369297 at k = 21,000.

**The cost.** A small job has one more round for each horizon. If the root itself is slow, which happens in 1% of the jobs, all workers wait for its replay.

On 32 machines, this first took 13.4 s. The root's host withheld 40% of its CPU, so the replay took 7.6 s. Another 4 s were a mistake: idle threads sought the principal axes
in the first round, and held their slices into the second. That is fixed in 90e92c7a, and the root now decodes on all threads. Neither is measured on separate machines here.

## A pilot interval

On 250 machines, seeding took 9 s. By arithmetic, 2.4 s of that are the root's 260 MB of candidates, at 9 ms a megabyte. It rejects half of them with its first seeds, and never reaches a quarter.
So a short first interval now gives the partitions some seeds to filter with. Its acceptance rate, with a margin of 1.5, ends the second interval.

One process with four threads, 1.5 million embeddings, k = 50,000, on a busy machine. Each cell has seed 1 in a new JVM, and then seed 2. The seeds were identical in all rows.

| First interval | Candidates, MB | Replay, s |
|---|---|---|
| All events | 258, 259 | 4.6, 3.0 |
| 2,000 events, and then the rest | 123, 139 | 3.7, 2.6 |
| 8,000 | 119, 133 | 3.4, 2.1 |
| 30,000 | 136, 147 | 2.9, 1.9 |
| **10,000, and a predicted end** | 115, 114 | 3.2, 2.1 |

The price is two short rounds, so jobs below 128 MiB of candidates have no pilot. I expect a net gain of 1 to 2 s at full size, **which no run on separate machines has confirmed**.
Two thirds of the remaining replay are the int8 kernel on the root's four cores. Spreading those products needs either more intervals or an all-pairs exchange of the candidates, and neither was built.

On 32 machines of four cores, the pilot took 1.6 s and all of seeding 9 s, with no control run. The root meanwhile encoded its own points on two or three threads, and its replay took 4.7 s.
A substitute that had finished encoding took 2.8 s for the same replay. The root now prepares no maps in those rounds, which is not timed.

## What keeps the first round above 8 s

Seconds from the job's start at 80d823b8, from the trace of the second night on 32 machines of 4 cores with VNNI. The first night took 23.5 s, because one worker that ran about nine times slower needed 7.5 s for its first four maps of the fourth round.

| Until | Step | Waits for |
|--:|---|---|
| 1.0 | Listing | Checksums of the shards' two copies |
| 4.0 | Reading | A slowed reader. Half of the tasks had ended at 1.6 s. |
| 4.9 | The first seed | |
| 7.3 | The pilot | The slowest map until 6.2 s, and then the root |
| 7.8 | Its seeds | |
| 12.4 | The main interval | The root's replay, for 3.9 s. The others meanwhile encode their points, which takes 12 core-seconds each and would otherwise delay round 1. |
| 14.8 | Its seeds | For 1.4 s, a slowed worker whose slices were being encoded |

Without any replay, 9.8 s would remain, and 3 s of encoding would then follow. A further interval halves the root's products, which saves about 2 s, and adds two rounds, which took 1.2 s on 32 machines and take longer on 250. So I built none.
