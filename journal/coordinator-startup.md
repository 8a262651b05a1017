# Coordinator start-up and commit latency

## Problem

Every `--local` job starts a coordinator and commits several log entries in sequence.

## Where the time went

One coordinator with an AOT cache, 0.72 s from launch to its first linearizable read, by class initialization times:

| Step | ms |
|---|--:|
| JVM | 170 |
| Credentials | 60 |
| Netty event loop | 60 |
| Network, mostly loading OpenSSL | 190 |
| Core and Ratis | 100 |
| The platform MBean server, which Ratis starts unconditionally | 95 |
| Election and first request | 45 |

The guess was that Ratis dominates. It is a seventh of the time, and JMX costs as much.

## Changes

A sole member loads no gRPC, and its first election timeout is 1 to 3 ms. Both were built in from the start, so neither has a figure of its own.

Credentials, Ratis and JMX now load beside the network. Milliseconds in five alternating runs, on 32 cores with a load average of 25 to 45:

| | In sequence (6822103) | Concurrent (df34903) |
|---|---|---|
| No class cache | 1810 (1669 to 2347) | 1643 (1193 to 1855) |
| AOT cache | 871 (748 to 1191) | 647 (566 to 771) |

The class cache gains more than concurrency does. Netty's own two steps stay in sequence, because initializing its classes from two threads risks a class initialization deadlock.

Three coordinators without a class cache had a leader after 3.2 to 5.7 s under the same load.

## Latency

Medians of 300 HTTP requests to cold JVMs, in two runs on the same loaded machine:

| | One coordinator | Three |
|---|---|---|
| Linearizable read | 0.9 and 1.0 ms | 0.8 and 1.1 ms |
| Commit | 5.3 and 7.5 ms | 12 and 17 ms |

Entries go to the local Ratis server without a connection. Ratis's commit-index entries are off, since each costs another sync. A bare `fdatasync` took 0.4 ms, so a commit is far from its floor. The rest was not profiled: commits of rounds run in the background, and a job waits for only a few others.
