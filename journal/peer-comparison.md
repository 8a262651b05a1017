# What the peer comparison times

## Decision

Stagger's time is the whole `--local` command: JVM and cluster start, seeding, replication and the written output. NetworKit and scikit-learn
time themselves from reading to an answer in memory, and scikit-learn gets Stagger's initial centroids. Spark's time includes its session start
and its output. Each choice favours the peer. The job's own time is printed too, since the cluster start is about 1.8 s of a 5.8 s PageRank.

Spark's SQL layer failed at first with a `NoSuchMethodError`: with MLlib as the only dependency, Maven selects Scala 2.13.13 instead of 2.13.18.

## First runs

At 95f95e6, the `peer` workload on 16 cores, one run each, with `--verify labels`. Other processes kept the load average at 80 to 170 on 32 cores,
so these runs show that the drivers work, and are no basis for a ratio.

| Job | Peer | Peer s | Stagger s, shortly before |
|---|---|---|---|
| PageRank | GraphX | 402.6 | 24.4 |
| k-means | MLlib | 583.4 | 38.7 |
| PageRank | NetworKit | 80.2 | 13.6 |
| k-means | scikit-learn | 39.4 | 27.5 |

I did not confirm that Spark loaded OpenBLAS.

## The demo

The reference is much slower than the engine, so a demo that verifies within a minute can give each worker only a few seconds of work.
Under the same load, barrier time over partial time was 0.86 with 16 workers (at a2e1bee), and 0.91 with 4 workers on 2 cores: no gain.
A k-means run of 500,000 points on 8 pinned workers, 2 of them slow, gave 1.9 at the same time.

## Spark on an idle machine

Seed 2001, 16 AVX2 vCPUs. The driver now prints its BLAS class, which confirms that Spark loads OpenBLAS.

| Stagger commit | GraphX s | MLlib s | Stagger PageRank s | Stagger k-means s | Ratio |
|---|--:|--:|--:|--:|--:|
| 75de9fb | 105.9 | 210.6 | 6.20 | 18.71 | 12.7 |
| 75de9fb | 89.0 | 207.3 | 3.82 | 16.30 | 14.7 |
| 75de9fb | 95.8 | 196.4 | 3.66 | 14.85 | 15.8 |
| 3669d20 | 98.0 | 210.5 | 4.08 | 13.49 | 17.6 |

The first row ran on a new virtual machine, where first accesses to memory run at about 2 GB/s, which probably explains it. The final comparisons
therefore wrote and deleted 64 GiB in `/dev/shm` beforehand. Their first run was still the slowest.

## At 12f8ae8

Seed 3001, the same type of machine, and the same preparation of memory. Seconds, in the order of the runs; every Stagger and baseline result verified.

| Run | PageRank | k-means | Baseline PageRank | Baseline k-means | NetworKit | scikit-learn | GraphX | MLlib |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 5.30 | 18.79 | 9.02 | 22.33 | 20.6 | 43.5 | | |
| 2 | 3.96 | 15.08 | 10.43 | 26.59 | 21.6 | 46.2 | | |
| 3 | 5.11 | 16.45 | 10.33 | 18.41 | 17.4 | 36.4 | | |
| 4 | 4.12 | 18.95 | | | | | 114.4 | 216.4 |

The nightly's paired speedups over the baseline are 1.30, 1.94 and 1.33, and the ratio of the medians is 1.46. At 3669d20, with seed 2001, both medians
were 1.52. So these runs show no gain on `peer` between the two commits, which were not alternated with each other. They also cannot resolve the 8% that
[the map gained](kmeans-map-overhead.md): the baseline's k-means alone varied by 44%.

The host was contended at first. The vCPUs waited for it for 4% of their CPU time during runs 1 to 3, 7% during the `web` and `hashed` shapes, 1% during run 4,
and at most 0.1% during the point shapes after `topics`. No run was repeated.

The sweep reached 37% of memory bandwidth, against 44% at 3669d20. Seed, host and code all differ, and the cause was not isolated.
The time limit ended the series before `far-from-origin` at 1 million points.

## At 659e1e2

Seed 3001, on 16 vCPUs of family 26. Fault tests and a build filled the other 16 from about the end of run 1, which slowed every system.

| Run | PageRank | k-means | Baseline PageRank | Baseline k-means | NetworKit | scikit-learn |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 4.95 | 11.45 | 11.05 | 21.50 | 26.7 | 41.6 |
| 2 | 8.11 | 17.27 | 19.12 | 28.80 | 37.1 | 43.6 |
| 3 | 8.39 | 16.94 | 17.54 | 28.24 | 36.8 | 44.4 |

The machine differs from that of 12f8ae8, so the higher ratios are no measure of the changes between the two.
