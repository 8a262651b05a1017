# Job history and the naming of stragglers

## Problem

"Why was last night slow?" had no answer. The timeline lived in the leader's memory, so an election, a restart or a few later jobs erased it.
The dashboard inferred stragglers from busy shares and from counts of moved partitions. It named a worker that was stopped for 8 to 20 s in
2 of 6 runs, and once blamed a healthy one. A killed worker looked idle, and the survivors looked like stragglers.

## What is measured

| State | Source | Why |
|---|---|---|
| Paused | The leader's count of silent ticks | A worker cannot report a pause that outlasts the job. Ticks exclude the leader's own pauses. |
| Lost | The replicated worker table | |
| Slow | Wall time over processor time of compute tasks, relative to the median worker | It works in every stage, for any algorithm, and whatever the size of a worker's share. |
| Slow | The stage's own time for a unit of work, relative to its peers | It also finds slower hardware, which uses all of its processor time. |

On one core, the compiler and the network threads take time from tasks. So a task's processor time is the larger of its thread's time and the
process's time for each core. Timing the event loop's stalls was rejected without building: a 10 ms throttling period needs a timer of a few
milliseconds on every worker.

The cost of a straggler is estimated every 500 ms: the mean time that workers missed or were idle, but at most the largest missed time, which is what
a barrier would cost. Concurrent stragglers share it in proportion. Subtracting a baseline of idle time was rejected, because under rotating
stragglers no interval is free of them.

## Results

One host with 32 cores and a load average of 10 to 44 from other work; one run for each row. "Slow" is stop and continue signals for the
whole job, with a true processor share of about 0.33. The jobs are k-means on 1.5 million points, and PageRank on 20 million hashed edges.

| Version | Workers | Fault | Job, s | Reported | Estimated cost, s |
|---|---|---|---|---|---|
| 637362d | 6 | None, 4 runs; leader killed, 1 run | | Nobody | |
| | 6 | Slow, PageRank, 2 runs | 3.8; 3.2 | **Nobody** | |
| | 6 | Slow, k-means, 2 runs | 26.9; 18.0 | **12.3 s; 6.2 s** at 3x | 2.9; 1.5 |
| | 6 | Two busy loops on its core, k-means | 18.2 | 14.6 s at 2.8x | 2.9 |
| | 6 | Killed after 3 s, k-means | 26.9 (24.3 without) | Lost for 23.6 s | 5.5 |
| | 6 | Stopped for 3 s, PageRank | 6.1 (3.3 without) | Paused for 3.2 s | 2.5 |
| Final | 6; 3 pinned | None, 5 runs | | Nobody | |
| | 6 | Slow, PageRank, 2 runs | 4.7; 3.1 | 3.6 s at 2.6x; 1.4 s at 2.7x | 2.0; 0.7 |
| | 6 | Slow, k-means | 24.2 (21.3 to 23.7 without) | 19.2 s at 2.9x | 4.1 |
| | 6 | Stopped for 8 s, k-means | 22.7 | Paused for 8.5 s | 2.5 |
| | 6 | Stopped for 20 s, k-means | 25.0 | Paused for 10.1 s, lost for 12.0 s | 5.5 |
| | 3 pinned | Slow, PageRank | 9.0 | 4.8 s at 2.3x | 2.2 |
| | 3 pinned | Slow, k-means | 30.7 (25.3 without) | 26.2 s at 2.6x | 7.8 |

No run named a healthy worker. The estimated cost is about 1 to 2 times the observed difference, which is itself noisy.

The first version divided the process's time by the JVM's processor count. The launcher sets that to 1, although the threads run on all cores,
so the time of other threads hid the slowdown. I first suspected the injector; the kernel's scheduler statistics showed that it was right.
The count now comes from the affinity mask. The stage's own measure also called a worker 26x slow just after its pause, so it is now ignored
until it has returned to normal.

The four clock readings cost 4.8 microseconds a task.

## Storage

The history is a compressed message in the job's replicated record, written every 10 s and once after the entry that ends the job. The list of
stragglers is part of that ending entry, so `job.json` and every later status agree.

Blocks on the workers would hold the full trace. They were rejected without building: a job that failed because workers were lost is the one whose history
matters most, and it could not store one. Every snapshot holds the timelines, so they are coarser (24,000 spans) and share 8 MiB.
A synthetic job of 800 workers stores 141 kB, and encoding it occupies the leader for about 30 ms. A second span list is coarsened as reports arrive, so
that storing does not have to merge 400,000 spans.

## The rules in full

The leader derives [stragglers and traces](../docs/dashboard.md) from heartbeats, which also give each worker's clock offset. An election loses at most the last 10 s of them.

| Item | Rule |
|---|---|
| Slow worker | Its tasks take 1.8 times the median. It is listed once it has missed 4% of the job's time, and 0.3 s. |
| Paused worker | No heartbeat for 1 s |
| Spans | 400,000 for a recent job; otherwise 24,000, and 500 for one worker. Beyond that, neighbors are merged, and busy time stays exact. |
| Stored timelines | 8 MiB: about 50 jobs at 800 workers |
