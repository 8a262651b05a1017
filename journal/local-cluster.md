# The cluster of `--local`

## Problem

On 16 cores, k-means of 2 million points took 13.4 s against 12.5 s for 637f048, although its kernel was faster. At 100,000 points it lost to scikit-learn.

## Guesses

| Guess | Test | Outcome |
|---|---|---|
| Workers with several threads waste CPU time | 1 million points on Zen 4: two workers of one thread, and two of eight threads on three cores | Wrong. Both used 46 to 58 s of CPU time. |
| Four JVMs compile the same code | A profile by thread | True: about 5 s of C2 in each. But that is an eighth of the large job. |
| The new kernel gains less on this CPU | 637f048 against 6a0127a6 with two one-thread workers, one run each on a busy machine | True: 65 against 47 s, or 1.4x. Zen 4 multiplies int8 at half the rate of Zen 5. |

The large job is bound by its maps. With all 16 cores busy, a million points cost about 70 s of CPU time instead of 47, and 91 instead of 65 in 637f048.
Hyperthreads or memory bandwidth would explain that; it was not isolated, and the two figures come from different machines. Five times scikit-learn's speed
would need maps that are about 2.5 times faster, which no change to the launcher gives.

## One JVM (6a0127a6)

The coordinator and the workers now run in the command's JVM, which has an AOT cache of its own. They still use TLS, replication and fsync. A worker's crash
no longer spares the command, but the cluster already ended with it. `--worker-java-option` keeps separate processes.

Whole commands on 16 cores of an otherwise idle AMD EPYC, three alternating runs. k-means has k = 2,000 and 128 dimensions unless stated. Its inertia was
bit-identical between all builds; the ranks were certified, but not compared with the reference.

| Input | Four JVMs, s | One JVM, s | User CPU s |
|---|---|---|---|
| Two edges | 1.26 (1.19-1.29) | 1.11 (1.07-1.26) | 8 to 3 |
| 100 million edges | 4.64 (4.29-5.08) | 4.62 (4.37-4.67) | 48 to 43 |
| 100,000 points | 3.78 (3.50-3.92) | 3.27 (3.04-3.43) | 30 to 16 |
| 2 million points | 13.8 (13.1-14.7) | 13.1 (12.8-13.2) | 167 to 149 |

I expected twice this gain. The saved work had mostly run on cores that were idle anyway, so CPU time fell much more than wall time.

| Variant of the one JVM, medians | 100 million edges | 100,000 points |
|---|--:|--:|
| Two workers of eight threads (chosen) | 4.62 | 3.27 |
| Four workers of four threads | 5.02 | |
| `Tier4BackEdgeThreshold=400000`, for fewer on-stack compilations | 5.16 | 3.26 |
| No replay of the recorded profiles | 6.72 | 3.20 |
| All compiler threads from the start | 4.77 | 3.27 |

The first version gave its workers no allowed root. Results were right, because the client then uploads the input, but the large k-means took 3 to 5 s longer.

## Compiling the kernels during the start (4c92302f)

C2 compiles each SIMD method in the foreground when it is first reached. A compilation log had 37 such compilations in sequence, within 2 s. `kmeans --local` now
clusters 2,048 random points on a spare core while the cluster starts. Same method as above, with another seed:

| Input | 637f048 | Without it | With it |
|---|---|---|---|
| 100,000 points | 3.17 (3.14-3.27) | 3.33 (3.29-3.36) | 3.04 (2.77-3.06) |
| The same, k = 10 | 2.53 (2.41-2.70) | 2.13 (2.01-2.19) | 1.93 (1.74-1.98) |
| 50,000 points of 768 dimensions | 4.68 (4.60-4.80) | 4.57 (4.20-4.84) | 4.21 (3.85-4.34) |
| 2 million points | 13.6 (12.0-14.8) | 13.6 (11.7-13.6) | 12.3 (12.0-13.7) |
| Two edges | 1.30 (1.27-1.40) | | 1.18 (1.10-1.25) |
| 100 million edges | 5.35 (5.31-6.65) | | 4.13 (4.07-4.29) |

It gains 0.2 to 0.4 s; at 2 million points the ranges overlap. PageRank's gain comes from its fewer rounds.

## What remains

About 1 s lies outside the job: the JVM's 0.3 s, and the initializers of the credentials, Netty and Logback. Small k-means jobs at k = 2,000 wait for 57% of their
iteration, against 35% at k = 10, which points at each round's reduce and model update in code that is not yet compiled.

## Small graph jobs without C2

The target is 1 s for 80,000 edges. On 4 cores of a busy 2.8 GHz Xeon, that took 3.75 s and 12 s of CPU time with the cache. In a profile of its first 2 s, the two compilers had half of all samples:
the recorded profiles make the JVM compile every method that was hot for 6 million edges, and the job meanwhile runs profiled code.

Whole commands at 6413e933 with the cache, alternating, three runs each and two for the larger input. The engine certified the ranks.

| Options | 80,000 edges, s | CPU s | 5 million edges (68 MB), s |
|---|---|--:|---|
| None | 3.75 (3.72-4.13) | 11.7 | 5.16 (4.65-5.67) |
| No replay of the profiles | 2.77 (2.46-2.88) | 8.4 | |
| Only C1 | 2.11 (2.08-2.12) | 5.4 | |
| **Both** | 1.98 (1.73-2.01) | 4.9 | 3.05 (3.01-3.08) |
| Both, with 5 and 15 times the thresholds | 2.06, 2.25 | 4.8, 5.0 | |

The launch script selects both for a built-in graph job on less than 16 MiB of local files. A running JVM cannot change its tiers, and 100 million edges need the replay, so a limit on the size is unavoidable.
It is a quarter of the largest size that won, which leaves room for compressed input and for more cores. The crossover was not measured. A small graph with thousands of rounds may lose.

k-means keeps both compilers, since only C2 compiles vector code. Without the replay it gained 0.3 s of 3.8 and of 5.0, with overlapping ranges.

**What remains** is flat. By class initialization times of one run of 1.9 s: 0.4 s until `main` (the script, and loading the cache), 0.6 s until the job starts (credentials, TLS, Netty), 0.5 s of import and 0.4 s of iteration.
Reaching 1 s on such cores needs a path without a cluster, or a resident process.

Another graph at 65e57d17, at a load average of 30 on 32 cores, three alternating runs. The last cached run's ranks were verified.

| | Both compilers, s | Now, s |
|---|---|---|
| Without the cache, as the first command runs | 4.75 (4.61-5.45) | 3.84 (3.65-4.06) |
| With the cache | 4.76 (4.29-5.78) | 2.68 (2.45-2.78) |

The cache now also has the Parquet classes, which every Python call loads. Parquet took 0.5 s longer than text before, and no longer than text afterwards, in separate series.

## The credentials (d3bc0f14)

80,000 edges on 4 cores of a busy Xeon: 0.3 s until `main`, 0.4 s until the job starts, 0.25 s each for import and iteration, and 0.1 s after them.
The largest single item was the JDK's table for P-256, 0.11 s before the first key. Bouncy Castle now issues the certificates, and BoringSSL never needed that table.

| Alternating runs | JDK, s | Bouncy Castle, s |
|---|---|---|
| 9 | 1.23 (1.12-1.37) | 1.13 (1.06-1.28) |
| 11, under more load | 1.36 (1.05-1.94) | 1.27 (1.05-3.14) |

Without the cache, as the first command runs, it took 1.9 to 2.1 s. The target of 1 s is still missed. Skipping the cache's checksum, huge pages or SLF4J's search for a provider gained nothing, nor did three times the C1 thresholds.
The JVM loads all 12,000 classes of the cache before `main`, and this job initializes 5,200. A third cache for small graph jobs was not built.
