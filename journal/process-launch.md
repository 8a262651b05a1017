# Starting processes

## Problem

`--local` pays for a cluster start on every command. With plain JVMs, PageRank of one edge took 5.0 to 6.1 s and 17 s of user CPU time on a
busy 32-core machine, which is as long as the job itself takes on 100 million edges. Timestamps showed one serial chain: option parsing,
credentials, worker start, TLS handshakes, the first use of each stage's classes, and the JVM's exit.

From the first version, the sole coordinator runs inside the client, and launched nodes skip the option parser. Running the workers there too
would share one JIT compiler, but they would no longer be separate processes, so it was not tried.

## Class archives

One edge, 2 workers, three alternating runs each, load average about 30.

| Archive | Wall s | User CPU s | Worker classes not from the archive |
|---|---|---|---|
| JDK 25 AOT cache | 2.88 to 3.50 | 8.8 to 9.4 | 570 to 770 |
| Dynamic CDS | 2.70 to 2.94 | 7.4 to 7.6 | 80 to 110 |
| Static CDS from a class list (until 2766ab1) | 2.66 to 2.89 | 6.8 to 7.7 | 80 to 110 |

I expected the AOT cache to win. But an incubator module, which the Vector API is, disables its class linking, and then it archives no lambdas.
In the client, linking works but delays `main` from 65 ms to 390 ms, which cancelled its gain. Training it also took 22 s instead of 16 s.
All three rows restrict the client to C1. With the AOT cache, user time was 12 s without that restriction and 9.5 s with it (and SerialGC), in separate series.

Smaller findings. Each figure is the size of the delay in a trace; the machine was too noisy to time each fix alone.

- A JVM waits 300 ms at exit while a thread is in native code. Interrupting the HTTP client's selector (472e1ad) did not help, since the virtual
  threads' poller cannot be interrupted. The client now calls `_exit`, except after a signal, when the shutdown hooks must finish.
- Bouncy Castle's jars are signed. Their classes cannot be archived, and class loading stalled for about 300 ms while they were opened.
  The build now unpacks them into the command's jar.
- Initializing TLS, Netty and Jackson on spare cores: the one-edge job went from 2.7 s to 2.3 s between two series.

## Worker count and JVM options

PageRank of 100 million edges with `--local` on 16 cores of a quiet AMD EPYC, at 1c9c6f7. Six alternating runs, one change each.
These runs' answers were certified by the engine, but not compared with the reference. One edge took 1.9 to 2.1 s there.

| Change | Median s | Range |
|---|---|---|
| 2 workers of 8 threads, ParallelGC, huge pages | 6.60 | 6.53 to 8.18 |
| G1 | 6.49 | 5.72 to 7.51 |
| No transparent huge pages | 6.47 | 6.22 to 7.19 |
| 9 compiler threads | 6.67 | 6.21 to 6.82 |
| **4 workers of 4 threads** | 5.77 | 5.45 to 5.97 |

Only the worker count is outside the noise. I had guessed that fewer JVMs would win by compiling less. Huge pages cut system time from 6.1 s to
3.4 s, with no gain in wall time here. Excluding Netty and protobuf from C2 cut user time from 68 s to 62 s on the busy machine, with no
measurable gain in wall time; it was not adopted.

## AOT caches, second attempt

A timeline of class initializations on 4 cores showed 0.55 s in the client before the workers were launched, and 0.85 s more until they registered.
Commit 2766ab1 changed three things.

- Workers load the JDK's own Vector API classes from the boot class path. Without an incubator module, the AOT cache holds linked classes and lambdas.
- Workers and the client have separate caches, recorded from real processes. Only the workers' has method profiles: in the client they cost 0.6 s of CPU time for compilation.
- `--local` launches its workers before it parses its options or creates credentials.

Whole `--local` commands on 7 virtual machines with 8 cores, two workers of 4 threads, in shuffled order. Figures are medians over the machines, with the
range of all runs. The engine certified the answers, but they were not compared with the reference. "Now" includes other changes to import and iteration.

| Input | Version | Wall s | Outside the job s | User CPU s |
|---|---|---|--:|--:|
| One edge (5 machines) | f899434 | 2.27 (2.01-2.58) | 1.66 | 7.7 |
| | Now, without the early launch | 1.93 (1.48-2.07) | 1.58 | 6.0 |
| | Now | 1.67 (1.51-1.91) | 1.35 | 5.9 |
| 50M edges | f899434 | 6.52 (5.50-7.29) | 1.63 | 31.7 |
| | Now | 5.11 (3.98-6.46) | 1.45 | 27.5 |

The one-edge rows had the raised C2 thresholds below. On 16 quiet cores, start and stop fell from 1.4 to 1.0 s. The profiles alone cut a k-means of
100,000 points from 2.7 to 2.2 s, in one run each.

What remains is flat: two JVM starts of 0.2 s in sequence, and the initializers of Netty, TLS, Jackson, picocli, JMX and Ratis at 50 to 200 ms each.
Training takes about 30 s on 4 cores instead of 16 s, and is repeated after every build.

Failures on the way:

- k-means ran 20 times slower at first. I blamed missing intrinsics, but the kernel was chosen by looking for the module, so the scalar one ran.
- With profiles, C2 compiled the k-means kernel during its first call, before all of its vector operations had run, and the loop spilled registers. Commit 611e248 fixed the kernel.
- `-XX:+SkipTier2IfPossible` raised PageRank's user time from 18 to 23 s, in two runs on a busy machine.

Deleting a temporary cluster's 2 GB of blocks took 0.7 s. The workers' directories are now deleted in parallel; with plain files, that cut 0.28 s a gigabyte to 0.19 s.

## C2 thresholds

In a one-core worker's first k-means, C2 took 7 to 8 s of CPU time. Thresholds that are 10 to 20 times higher cut that to 2.5 s.

| Workers | Job | Default s | Raised s |
|---|---|---|---|
| 3 of one thread, no AOT cache, 3 runs | PageRank | 5.5-6.3 | 4.5-5.4 |
| | k-means | 28.9-32.9 | 26.5-27.9 |
| 4 of one thread, cache trained with the defaults | PageRank, 3 runs | 6.4-7.8 | 6.5-7.4 |
| | k-means, 2 runs | 11.8-13.4 (41 s of CPU) | 12.0-12.2 (38 s) |
| 2 of 4 threads, cache trained alike, 7 machines | PageRank | 5.1 (4.0-6.5) | 6.5 (4.9-7.0) |
| | k-means | 11.2 (9.2-12.0) | 11.6 (9.7-13.2) |

Commit f0d4a7e raised them for all workers, after a test with two threads. That was wrong for four, probably because threads contend on the profile
counters of code that waits for C2. With raised thresholds and no profiles, that PageRank took 13.5 s. Only one-thread workers have them now.

## Ports

Local clusters sometimes failed to start on hosts whose ephemeral port range begins at 16,384, which overlapped the coordinators' ports. Those are now
chosen below it. The failure was [reproduced later](bugs/local-ports-in-ephemeral-range.md).

## Overlapping the two jobs

`run --concurrent` submits both jobs at once, so that one's import can overlap the other's computation. It is off by default, because a job may
read an earlier job's output. Its gain has not been measured.

## The client on one core

A command against a running cluster used 0.9 s of CPU time, and its profile is flat: the JVM and its 120 jars 0.2 s, picocli 0.15 s, Jackson 0.15 s, and TLS
0.25 s, of which 0.09 s is the JDK's table for P-256. C1 takes 27% of the samples.

Seconds outside the job, for 10,000 edges on one core of a busy machine. Nine alternating runs; each row adds to the one above. The answers were certified, but not compared with the reference.

| Change | Median | Range |
|---|--:|---|
| None | 1.40 | 1.16-1.59 |
| The cache at a fixed address | 1.37 | 1.17-1.71 |
| Native reflection, and no optional picocli converters | 1.29 | 1.00-1.49 |
| Five times the C1 thresholds (ce23c6f) | 1.22 | 0.91-1.36 |

A cache of the client's own, 33 MB instead of 66, gained nothing (0.94 against 0.95 s of CPU time), nor did the serial collector or compressed pointers.
The interpreter alone took 3.1 s. Without any cache the command took 1.22 s, so `run --cluster` no longer spends 26 s on recording one.

## `--local` without Raft

The metadata of a `--local` cluster cannot outlive its command, so its coordinator now applies entries at once, without Ratis (ce23c6f). This was not timed alone.
A trace of 10,000 edges on 16 cores has workers launched at 0.32 s and registered at 0.87 s, and the exit at 1.36 s. Two JVM starts in sequence remain.
Workers inside the client's JVM would save one of them and compile each method once. That was built later ([local-cluster](local-cluster.md)), as was a faster client ([client-start](client-start.md)).

## The first local command

It trained its cache before it did any work, which took 15 to 20 s, to save about a second in each later command.
Now it runs without the cache, and a process of the lowest priority trains it once the command has ended.
PageRank on 80,000 edges, one run each at a load average of 37 on 32 cores: 2.7 s for the first command, 2.4 s during the training, and 1.6 s with the cache.

Training beside the job would take its cores. A cache in the archive would need the user's exact JDK build.
The cost is a process that outlives the command.

## The first `cluster start`

It waited about a minute for its caches. It now leaves them to the same background process, and `bin/record-jvm-caches` records them ahead for a deployment.
A first start of five nodes on 4 busy cores took 9 s. Those nodes run without the caches until they restart.

The stamp is now written last, under a lock, so the next command repeats a recording that was killed.
The launcher also chose its caches before it rebuilt a checkout. `--local` then named an options file that the same command had deleted.
