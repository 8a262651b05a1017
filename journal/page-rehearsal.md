# The page-level night on 32 machines

## Question

`page-32` takes about 438 s on one machine, where bytes and messages are nearly free, every worker has half of a real share, and nothing is really lost.
Only separate machines can show:

1. Does a full share, 512 million edges and 400,000 points on 4 cores and 16 GiB, fit in memory and on disk, and verify?
2. What do the exchanges, the model's distribution and the stored copies cost on a real network, and which phase is furthest from its limit?
3. Does the night survive machines that are really destroyed, and what does that cost?
4. What does it predict for 250 machines?

32 workers are an eighth of `page`: the fewest that give several groups and five pools of six. One coordinator suffices for the first two questions.

## Method

`bin/benchmark machines --workload page --worker-option ephemeral` at 6413e933, on 33 virtual machines of 4 cores (AMD EPYC family 26) and 16 GiB, 2 ms apart.
Their network is a tunnel that runs on the same cores. Each night ran once, on new JVMs without a warm-up, and was verified. Both cost 50 core-hours.

In the second night, three workers got a notice at 43 s, and those machines and one more were destroyed at 74 s. Empty machines joined after about 150, 200, 255 and 305 s.
A fifth was destroyed in the last rounds of k-means.

## Results

| Seconds | Graph import | PageRank iteration | k-means | Night |
|---|--:|--:|--:|--:|
| `rotating` | 101 | 165 | 124 | 393 |
| With five machines destroyed | 145 | 218 | 162 | 527 |

Mean core-seconds of a machine in the first night:

| | In all | Idle | Compute threads | Collector | Protocol thread | Compilers | Network, outside the process | GB sent |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| PageRank | 1,074 | 460 | 251 | 133 | 43 | 21 | 145 | 16.1 |
| k-means | 494 | 180 | 221 | 13 | 13 | 10 | 43 | 4.6 |

## Answers

1. **Yes, barely.** A machine had 4.3 GiB of input and up to 6 GiB of node data. The heap grew to 13.4 GiB and left 1.9 GB for the page cache.
2. A MB sent costs 9 ms of a core outside the process. The largest gap was the collector, which stopped each worker for 3 to 16 s in all. 58 of its 133 core-seconds were
   the kernel's, as the heap touched new pages. Global rounds sent 178 GB, changes 99 GB, and checkpoints 61 GB. The import sent each unit twice.
3. **Yes, at 1.34 times the time.** Three joins each restarted the iteration on a new grid. The workers with a notice had not left after 30 s.
4. Under 600 s, so [the full size](page-time-table.md) ran next.

## Wrong guesses

- **Kernels would be the gap.** The traces of `page-32` showed long tasks, but a span includes the collector's pauses. The import's spans had 226 thread-seconds, and its compute threads about 65 core-seconds.
- **The protocol thread would limit k-means.** It used a tenth of a core.

## Congestion control

The machines default to BBR, whose pacing may slow the engine's bursts. Loopback cannot show that. Do CUBIC or Reno deliver a burst sooner, with and without CPU load? Four machines suffice.

Plain sockets between four machines of 4 cores, one run of 90 s. Under load, four busy processes ran on each. The figures are medians and ranges of the machines' own medians.

| | BBR | CUBIC | Reno |
|---|---|---|---|
| Idle: 1 MiB on each of 24 connections, ms | 275 (164-317) | 248 (136-343) | 145 (121-225) |
| Loaded: the same | 327 (155-683) | 202 (157-313) | 195 (128-455) |
| Loaded: one burst of 300 KiB, ms | 7.2 (6.4-8.6) | 5.0 (4.6-6.8) | |
| Loaded: one burst of 4 MiB, ms | 39 (29-48) | 43 (22-50) | |
| Loaded: one stream, MiB/s | 97 (75-152) | 110 (80-157) | |

**Yes, for small bursts and for many peers at once.** Since 10016ae0 a node replaces BBR on its sockets: by CUBIC where that needs no privilege, and otherwise by Reno. The gain for whole jobs was not timed alone.

## Second rehearsal

The first run at full size led to changes in the import's scheduling, the exchange of totals, seeding and the sockets, most of them tested only in the simulator.
Do they verify and gain on real machines, before 250 are spent on them?

**Yes.** At c7c2d788, with seed 2 and after 60 idle seconds, the night verified in 214 s. PageRank took 79 s: 35 to import and 40 to iterate, with 19 rounds, 2 global rounds and 89 GB.
k-means took 135 s, on older processors (EPYC family 25), where its compute threads needed 337 core-seconds instead of 221. I did not separate the processor from the seed or the build.

## Hashed ids

With hashed ids and shuffled lines, nearly every edge crosses the network during the import, which loopback hides. The input of `page-32` then has 70 GiB, more than
the development machine's disk. Does that graph verify, and how much longer than crawl order does it take? 16 machines give each worker the edges of a worker of `page-32`.

**It verifies, in 3.1 times the time:** 134 s against 43 s, in one run each at c7c2d788, with seed 3 and 4 billion links on 16 machines of 4 cores (EPYC family 25). The iterations are
alike, at 19 and 17 s. The imports took 113 and 25 s. Two phases that send every edge took 56 s, and the job sent 37 bytes an edge against 6.6.

## Third rehearsal

The changes after the night of 256 s concern tails, recovery and fan-out, and loopback shows none of their cost. On 32 machines, with the same share for each:

1. Does the night still verify, and are the tails of the build and of the result's blocks gone, before 250 machines are spent on it?
2. W2 has never been measured on separate machines against a barrier that is as fast as it can be. What is PageRank's barrier over partial mode, under `rotating`?
3. With machines really destroyed, do workers with a notice now leave in time, and what do the losses cost?

One plan at 8a872052, with seed 21, on 33 machines of 4 cores (EPYC family 25), for 51 core-hours. Ranks and labels verified; the means were not checked.

1. **It verifies, in 207 s against 214:** PageRank 78 s and k-means 129 s. The result's blocks took 1 s after the last exchange. The build's tail remains:
   the second copies of the two slowed machines ended 4 s after the last build. Packing cut a machine's copies from 1.5 to 1.07 GB, and gained no time.
   The listing took 5 s, because it checksums both copies of every file.
2. **2.2 times**, as the ratio of the medians. The iterations alternated on warm JVMs, and took 84.5, 76.1 and 65.7 s with a barrier, and 34.2, 47.5 and 32.3 s without.
   In the slow one, the hosts withheld up to 40% of several machines' CPU, and it needed 18 rounds instead of 14.
3. **Yes, after 20 s.** Three workers got a notice 22 s into the night. Those machines and a fourth were destroyed at 53 s, and two empty ones joined at 134 and 182 s.
   That night took 229 s on warm JVMs, or 1.11 times the first. Each stage needed one attempt.
