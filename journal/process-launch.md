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
| **Static CDS from a class list** | 2.66 to 2.89 | 6.8 to 7.7 | 80 to 110 |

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

## Overlapping the two jobs

`run --concurrent` submits both jobs at once, so that one's import can overlap the other's computation. It is off by default, because a job may
read an earlier job's output. Its gain has not been measured.
