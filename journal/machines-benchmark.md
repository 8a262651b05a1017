# One command for separate machines

## Problem

Runs on real machines took five manual steps. Most series therefore had one run a figure, several were never verified, and the headline used warm JVMs
and eight workers a machine (`real-machines.md`).

## Options

| Option | Verdict |
|---|---|
| A driver with remote shells | It needs credentials on every machine, and a round of connections for each step. |
| Steps at fixed clock times | It needs no communication, but each slot must fit the slowest build, so most of the machines' time would be idle. |
| **The same plan on every machine, with a barrier between steps** (9c12813) | One idle connection a machine. Nothing but step ends and digests crosses it. |

Only the last was built.

## Choices

- Digests are taken after a night, not between its jobs. A pause would hide the first job's background replication from the second.
- References run after a cluster's nights, so that they warm no JVM before them. At first there was one, at the end of the plan. Three of 230 machines
  were then lost in 15 minutes, and a lost shard changes the answer, so each set of machines now has its own.
- The benchmark's own JVM shares the worker's core. It runs with C1 alone, and during a job it only sends the straggler signals.
- CPU time is reported by thread. That column showed the compilers' and the collector's share of a first night (`warm-up.md`).

The first digest read only integer ids, and a graph of URLs ended the plan on every machine. It now hashes text ids.
