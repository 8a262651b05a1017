# Connections before the job

## Problem

A handshake costs each side 4 to 7 ms of a cold core (`point-replication.md`). One of 800 workers needs about 85 connections, and unused ones close after 60 s, so every
real night opens them all again. At 100 machines, a first PageRank lost 1.07 s in its first all-gather and 0.8 s in its first bulk exchange, and then ran in step with the second night.
The rented network also delays a packet to a peer that has been silent for half a minute, by up to seconds, once it has more than 256 machines.

## Options

| Option | Verdict |
|---|---|
| Never close a connection | It helps only from the second night, and sockets grow to a full mesh. |
| A full mesh | 800 handshakes a worker, and 107 frames a second to keep them. |
| A hidden job before the night | It needs to know when the night starts. |
| **The leader sends the worker list, and workers keep their likely peers** (ce550dc8, 0183c347) | About 6 frames a second each way at 800 workers. A lost list costs only the old delay. |

Only the last was built. Its own gain was not timed: it landed together with a new graph import.

## Choices

- A lost machine shifts the columns of every later worker, so the list is sent after each change, also during a job.
- Links open one at a time, in random order. Two workers that connect to each other at once would open two connections.
- The assignment tree's fan-out followed the assignment's size, so each stage used other links, with a handshake on each level. It now has two levels of sqrt(N).
- Up to 256 workers keep all stage links, because graph import sends directly at that size.
- The first keep-alive was an empty message, which the transport dropped. But it promises to deliver those. Delivering it would be worse: storage would take it for a reply, which proves that
  both directions work. It is now a reserved header.
