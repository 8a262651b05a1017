# The figures of the lockstep runtimes

These are the manual's measurements of the runtimes that 9d369297 had, at the commits that they name. "The release" is 637f048 here.

## The full nightly

`full` is PageRank over 3 billion links with hashed ids (100 million pages), then k-means over 500 million vectors. It runs on 800 separate machines, each with one worker,
one core and 4 GiB, and on three coordinators with four cores. Eight workers run 3x slow at any moment.

| Night | Commit | PageRank | k-means | Seconds in all |
|---|---|--:|--:|--:|
| **First** | 8923a05b | 31.0 | 47.2 | **78.2** |
| Second | 8923a05b | 29.0 | 46.1 | 75.1 |
| First: the worst run without a fault | 3e0684aa | 38.6 | 48.9 | 87.5 |
| Two later ones | 3e0684aa | 30.0, 33.3 | 44.4, 44.3 | 74.4, 77.5 |
| A worker stops for good halfway through graph import | 3e0684aa | 48.7 | 43.9 | 92.6 |
| `--sync barrier` | 3e0684aa | 34.8 | 110.1 | 144.9 |
| 3 billion links among 495 million pages, in crawl order | 3e0684aa | 21.6 | | |

Each figure is one run of [this plan](../docs/internals/benchmarks.md#real-machines) with seed 91, and every result was verified. The machines and the verification are those of
[`spread`](#separate-machines). A first night has new JVMs with recorded class caches, after 100 idle seconds. Each input file is on two machines' disks, and starts
in the page cache. The results stay on the workers. 8923a05b ran second on the same virtual machines, whose memory had then been touched before.

## Each phase against its limit

Seconds in the first night of `full` at 8923a05b, and in one second night of `spread` at 74dfa843. The parts of k-means are means for a worker.

| Phase | 800 machines | 100 machines | Limit | Basis of the limit | Cause of the gap |
|---|--:|--:|--:|---|---|
| Graph import, until iteration starts | 17.0 | 7.1 | 1.1 | Estimate: parsing, and 25 bytes an edge | Each step waits for the slowest worker. At 800, relays double the bytes, and listing takes 1.5 s. |
| PageRank iteration | 12.4 | 4.5 | 0.3 | Its sweeps alone | All workers meet in each of about 14 steps. At 800, 41% of the edges are cut, against 30%. |
| k-means, until the first map | 3.1 | 1.3 | 0.3 | The mean worker's read | It starts after the slowest reader |
| Seeding and the first pass, beside replication | 7.6 | 9.2 | 5.7 | Plain sockets for 320 MB | They share one core with TLS, disk writes and maps. Replication continues after them. |
| Maps, seeding included | 20.8 | 22.1 | 4.6 | 9.5 passes after pruning, at the int8 rate of a quiet core | Products are 36% of a map, the cores are shared, and replication slows the first pass |
| Rebuilding stolen slices | 2.7 | 2.4 | 0 | | A thief has only the labels |
| Waiting for a round's last map | 12.3 | 7.9 | 0 | | A stolen slice costs five maps, so stealing recovers little of a small lag |
| Reduces | 5.5 | 3.9 | 1.0 | 3 MB a round | Four hops, each behind its slowest worker or link |
| Client and export, for each job | 1.4 | 1.0-1.5 | 0.4 | The start of a JVM | TLS, option parsing and fsync |

The seeding row overlaps the four rows below it.

## 768 dimensions

625,000 points of 768 dimensions a worker run on 4 GiB machines by streaming from disk: one verified run on 4 workers took 148 s at 8923a05b, on new JVMs and without stragglers.
[k-means](../docs/kmeans.md) has the model's memory.

## 1,000 workers on one machine

With 32 cores and 128 GiB, [one verified run](../docs/internals/benchmarks.md#many-workers-and-many-nights) at b61454a7 took 79 s to import 10 million links and 76 s for PageRank. It took 13 s to import
1 million points of 128 dimensions, and 157 s for three rounds of k-means with k = 2,000. The median worker peaked at 107 MiB, and no running worker was declared down.
On 270 workers, one run of `bin/benchmark scale --workers 270` at a67af964 verified both jobs, also with 10 workers killed during each.

## Separate machines

`spread` has 100 workers on one-core machines, 375 million links and 62.5 million vectors. Two workers run 3x slow at any moment.

```sh
bin/benchmark machines ... --baseline ../release --idle 2m --seed 81 \
  --jobs pagerank:hashed,kmeans,pagerank:web --nights default default
```

| | Stagger | Release | Speedup |
|---|---|---|---|
| **Nightly with hashed ids, first night** | 58.9 (54.9-59.8) | 143.4 (131.8-157.8) | 2.42 (2.24-2.88) |
| The same, second night | 55.4 (53.2-58.9) | 109.4 (100.3-124.2) | 1.92 (1.79-2.33) |
| k-means, first night | 44.5 (40.9-45.0) | 89.3 (83.3-99.4) | 2.00 (1.86-2.43) |
| k-means, second night | 41.5 (40.4-42.9) | 76.8 (70.5-84.9) | 1.84 (1.66-2.09) |
| PageRank with hashed ids, first night | 14.0 (14.0-15.5) | 55.3 (45.9-58.4) | 3.77 (3.28-4.18) |
| The same, second night | 13.9 (12.7-16.0) | 32.7 (29.6-39.3) | 2.19 (2.12-3.10) |
| Its iteration alone | 4.4 (4.1-4.6) | 9.2 (6.9-10.4) | 2.07 (1.66-2.32) |
| PageRank in crawl order, second night | 8.4 (7.0-8.6) | 12.7 (11.0-13.7) | 1.57 (1.43-1.61) |
| Its iteration alone | 4.3 (3.8-5.2) | 7.8 (6.0-8.4) | 1.76 (1.39-1.96) |

- **Runs:** four pairs, each on its own machines and with its own unused seed, Stagger first. Two are from 74dfa843 and two from 8923a05b. In one, the release had
  99 workers, because a machine was lost. Input starts in the page cache, and results stay on the workers.
- **First night:** new JVMs with recorded class caches, after 2 idle minutes, in which workers [warm up](../docs/deployment.md#warm-up). It is much slower without both.
- **Machines:** virtual, on shared hosts (AMD EPYC family 26, with VNNI). Their speed varies by up to 2x, and each MB sent costs about 10 ms of the core.
- **Verification:** every k-means result of both builds had the checksums of a barrier run. Every PageRank result had the ids of a barrier run to 1e-8,
  and an estimated L1 distance to it below 1e-6.

| Measure | Target | Measured | Runs |
|---|---|---|--:|
| Cross-group exchanges, solves included: crawl order; hashed ids | 15 | 21; 21-23 | 8 |
| `waitFraction`: k-means; PageRank | 0.08; 0.30 | 0.33-0.36; 0.69-0.79 | 8 |
| Network bytes an edge with hashed ids (release: 87-94) | 25 | 25.1-26.8 | 8 |
| On [800 machines](#the-full-nightly), iterate time of the barrier over partial mode: k-means; PageRank | 2.2; 2.0 | 2.65; 1.12 | 1 |
| There, the nightly with a worker lost during graph import, over `rotating` | 1.05 | 1.22 | 1 |
| The first night there, over that on `spread` | 1.2 | 1.33 | 1 |

Partial mode therefore pays for k-means, where work moves, but hardly for PageRank: barrier mode has the same acceleration, and all workers still meet at each
exchange between groups.

## One machine

`peer` runs `--local` on 16 cores, with 100 million links and 2 million vectors. Its workers share the command's JVM. These are three alternating runs of 6cf8766b on a
virtual machine (AMD EPYC family 25, without AVX-512) whose host was busy. Ranks were verified against the reference, and labels against the final centroids.

```sh
bin/benchmark peers --cpus 0-15 --seed 4201 --baseline ../release --peers networkit,scikit-learn --verify labels
```

| | Stagger | Release | Peer | Speedup over the peer | Target |
|---|---|---|---|---|--:|
| PageRank, against NetworKit | 4.1 (3.9-5.1) | 4.9 (4.4-7.1) | 16.1 (14.1-20.1) | 3.9 (3.4-4.1) | 8 |
| k-means, against scikit-learn | 11.6 (11.1-16.0) | 12.3 (12.1-15.2) | 37.2 (31.4-37.9) | 2.7 (2.3-3.4) | 5 |

`--local` has no warm-up, and its k-means shows no clear gain over the release's.
Against Spark, one pair at 12f8ae8 gave 14x for both jobs together, with a target of 30x.

The checks against damaged and partial data cost the `box` nightly 4 to 12%. With `bin/benchmark --workload box --points 6m --repeats 1 --verify labels`
on 32 virtual AMD EPYC cores, three alternating runs took 23.9 (23.7-25.3) at ed66131f and 22.7 (21.4-23.9) at 83cadd4. Its points stay in memory, where they need no verification.

## Input shapes

`stagger pagerank` over 15 million links, on a local cluster of four workers with one pinned core and 1.5 GiB each, without stragglers:

| Graph | Input | Stagger | Release | Speedup |
|---|---|---|---|---|
| Crawl order | Text | 1.8 (1.8-1.8) | 2.7 (2.6-2.9) | 1.5 (1.5-1.6) |
| | gzip | 2.0 (1.9-2.2) | 3.0 (2.9-3.0) | 1.5 (1.4-1.5) |
| | Parquet | 1.7 (1.6-1.8) | 3.0 (2.8-3.1) | 1.8 (1.6-1.9) |
| | gzip on S3 | 2.6 (2.6-2.6) | 3.3 (3.1-3.7) | 1.3 (1.2-1.4) |
| Hashed ids | Text | 3.1 (2.8-3.2) | 4.2 (3.8-4.3) | 1.4 (1.3-1.4) |
| | gzip | 3.7 (3.7-3.9) | 5.1 (4.9-5.2) | 1.3 (1.3-1.4) |
| | Parquet | 2.7 (2.6-2.9) | 4.2 (4.2-4.6) | 1.6 (1.5-1.7) |
| | Text on S3 | 4.2 (4.0-4.6) | 7.5 (7.5-7.9) | 1.8 (1.7-1.9) |
| | Parquet on S3 | 4.2 (4.0-4.4) | 7.0 (6.6-7.6) | 1.7 (1.6-1.7) |
| URL ids | Text | 3.9 (3.6-3.9) | 7.2 (7.1-7.5) | 1.9 (1.8-2.1) |
| | gzip | 4.5 (4.0-5.0) | 7.9 (7.7-8.0) | 1.8 (1.5-2.0) |
| | Parquet | 3.7 (3.4-3.8) | 5.3 (4.8-5.3) | 1.4 (1.4-1.4) |
| | Parquet on S3 | 4.7 (4.2-4.8) | 7.9 (7.7-8.1) | 1.7 (1.7-1.8) |
| 6 links a page, most pages dangling | Text | 3.0 (2.9-3.0) | 4.1 (4.0-4.3) | 1.3 (1.3-1.5) |
| No locality | One text file | 2.9 (2.8-3.1) | 4.3 (4.2-4.6) | 1.5 (1.5-1.5) |
| Hashed ids, 2% of the links changed | Text | 3.0 (2.8-3.2) | 4.2 (4.0-4.3) | 1.4 (1.4-1.4) |

No shape is slower than in the release.

- **Runs:** three alternating pairs at 090943b9, after one pass that warms the JVMs, on a virtual machine (AMD EPYC family 25) whose other cores were busy.
- **Inputs:** `stagger generate graph --edges 15m --parts 16 --seed 2081 --shape SHAPE`, with `--night 1` for the changed links. `gzip -1` and PyArrow's defaults convert them.
- **S3:** SeaweedFS on the same machine, behind a proxy that delays each request by 30 ms. The output is local.
- **Verification:** every result was within 1e-6 of a run to 1e-9, which `stagger verify` had checked.

With 2% of the links changed, `--warm-start` takes 2.36 s (2.30-2.53) against 2.70 s (2.46-2.77) cold:
six alternating pairs with 30 million hashed edges on eight pinned workers of the same machine.
