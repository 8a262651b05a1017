# The start of a client command

## Problem

On 100 one-core machines, each command took 1.2 to 2.0 s longer than its job's `seconds.total`. Comparing the job's `submitTime` with the command's start
showed that nine tenths of that came before the submission. It is CPU time in a new JVM; polling, HTTP round trips and Raft are not it.
An earlier profile had called this cost flat ([process-launch](process-launch.md)). A call tree from async-profiler at 1 ms showed that it is a dozen initializers.

| Step at 1f13bf84, one core, from class initialization times | ms | Cause |
|---|--:|---|
| JVM | 250 | It loads all 8,400 classes of the coordinator's AOT cache before `main`. |
| picocli | 215 | Its jar has Java 5 class files, which JDK 25 cannot archive. |
| Jackson databind | 150 | `StdDateFormat` loads locale data; introspection of the records |
| TLS and HTTP | 380 | The JDK's P-256 table (110), the unused default trust store (55), and opening all 108 jars in search of a logger (80) |
| Exit | 80 | Linking `_exit` |

Only two intervals count: before the submission, and after the job. Whatever can wait may run during the job for free.

## Changes (4e699359)

Milliseconds outside the job, for two edges, three coordinators and the client on one core of a busy machine. Medians of 5 to 9 alternating runs; compare within a row.
The engine certified the answers, but they were not compared with the reference.

| Change | Without | With |
|---|--:|--:|
| An AOT cache of the client's own, with 4,100 classes. "With" also lacks the launch script. | 1,130 | 1,023 |
| picocli compiled from its sources, so that it is archived | 1,023 | 947 |
| HttpCore on an `SSLSocket` with one cipher and group, instead of `HttpURLConnection` | 961 | 887 |
| Bouncy Castle verifies ECDSA (the handshake's samples in one profile each) | 261 | 104 |
| jackson-jr until the submission, and no `job.json` read under `--overwrite` (samples, likewise) | 149 | 25 |
| Initialize the exit and the JSON writer during the job (the time after the job) | 118 | 47 |
| **All together** | 1,228 (1,000-1,317) | 667 (521-783) |

Peak RSS fell from 141 to 88 MB. On a slow one-core virtual machine with three coordinators, five alternating runs gave 2,576 ms (2,295-2,688) for 637f048
and 1,527 (1,210-2,488) for 31b6581c. The same machine took 995 ms ten minutes later, so its neighbours matter as much as these changes. In nightlies on four workers
with one coordinator, the client now adds 0.7 to 1.2 s.

A cache of the client's own had "gained nothing" in the earlier trial. This one is recorded in a JVM that is only a client.

## What did not help

| Option | Result |
|---|---|
| Compressed pointers and the serial collector | 947 to 954 ms |
| Offering only X25519, to avoid the P-256 table | 954 to 959 ms. Verifying the certificate builds the table too. |
| Compiling the field arithmetic earlier | 959 to 940 ms. C1 has no intrinsic for `Math.unsignedMultiplyHigh`. |
| Conscrypt (BoringSSL) | A bare handshake program took 0.43 s instead of 0.52; its provider alone takes 0.12 s. Not worth a native library. |
| Asking only the leader instead of all three coordinators | 995 to 880 ms on the virtual machine, with ranges that overlap. It would need a stored hint. |
| Less inlining in C1; compiling in the foreground; thresholds 2 and 15 times the default | 875, 893, 934 and 870 against 995 ms, with the same overlap. The last had 10% fewer page faults, and was kept (351b807b). |

## Not built

A new JVM with TLS cannot go much below 0.4 s here. Each option that would reach 0.1 s moves work out of that JVM.

| Option | Why not |
|---|---|
| A resident or pre-started client process | It must reproduce the caller's directory, environment, user, mounts and signals, or it reads other files. It does not exist on a scheduler's machine before the first command. |
| The launch script asks a warm coordinator to parse and submit, while the client starts and then attaches by key | A job could be accepted although the command then exits with "certainly not accepted", or is interrupted before it can print the key. |
| A Unix socket to a coordinator on the same machine | A second transport, for about half of the remaining time, on those machines only. |

`stagger run` starts one JVM for both jobs of a night.

## The rest of a job's fixed cost

With two edges on two one-core machines and three coordinators, `seconds.total` was 0.37 s, of which the export took 0.14 s. That is all hand-overs, listings and
Raft commits together. Exporting the ranks of 3.75 million edges a worker takes 0.16 to 0.19 s on 4 workers, and about 0.3 s on 60. Submitting the export with the job
could save only part of the 0.14 s, so it remains unbuilt.

A worker ran its full collection 2 s after a job, or at the next import if that came sooner. A faster client made that the usual case, and the pause is 80 to 230 ms.
It now runs 0.1 s after an export, while the next client starts (6a0127a6). Its gain was not timed alone.
