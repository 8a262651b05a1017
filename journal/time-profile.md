# Measuring where the time goes

## Problem

A run on many machines left a trace and each worker's total CPU time by thread. That cannot say what an idle core waited for, or why a machine was last.
The first run of `page` on 32 machines showed the gap: compute threads had 251 of a machine's 1,074 core-seconds, and the trace explained none of the rest.

## Options

| Question | Options | Choice |
|---|---|---|
| Who samples? | The worker, or the benchmark beside it | The benchmark. It sees a stopped or collecting JVM, the kernel and other processes, and knows the schedule. |
| When do samples travel? | After the night, or at once | At once, on the barrier's connection. The machines of most interest are destroyed during the night. |
| Where do phases come from? | A list for each algorithm, or the names of the tasks | The names. The designs change faster than a list would. |
| How does a trace stay exact? | More spans, merging by name, or totals beside the spans | Totals. |

Only the choices were built.

The leader keeps 400,000 spans of a job. 32 workers sent about 7,000 each for PageRank, so 250 workers exceed the limit fourfold. It then merges a thread's
spans within an interval, and the longest gives the name. Busy time survives that, but a short phase vanishes, and a phase's end moves. Merging by name would
multiply the interval by the number of names. A total for each worker, stage and name costs a few dozen bytes, and is exact.

Spans can still be lost: a worker drops those beyond 4,000 between two heartbeats, and a new leader has only the stored ones. The profile therefore compares the totals
with the workers' own count of task time, and prints that share.

## On 250 machines

A night of 467 s on 250 machines of 4 cores (ac3dc45d with G1) left 15 MB of recordings and traces. The benchmark used 0.02 cores of a machine. The totals had 100% and 101% of the
workers' own count. PageRank's spans were merged within 1.02 s, and those of k-means not at all. The leader's event loop was 14% busy on average, and 80% in its worst second.

That run corrected four guesses:

- Every task could end a phase. A worker that rejoined at 264 s gave `create job` a tail of 155 s. Tasks with under 2% of a stage's thread time now end none.
- Any pause that the leader saw made a late worker's cause a fault. There were 1,057 pauses, so all were faults. A cause must now cover 15% of the time before the worker's end.
  During those pauses the event loop used 0.81 cores and the collector 0.10, so they were a saturated loop.
- 27 workers parsed again at 53 s, which hid a tail of 14 s in the first pass. A task now ends at the first gap after its median end.
- Steal time seemed negligible. Its mean was 4 to 5%, but some late machines had 50%, so it is a cause of its own.

## What the figures can hide

- The reasons for idle cores are inferred from one-second samples, in a fixed order. A pause of the collector shows as `w:in-task`.
- A move runs `open` or `load` again, so those tasks end with the last move. The column `90% began` of the next task gives the first end.
- The phases of a stage that has restarted mix its attempts. The table of intervals is then the better guide.
- The speed probe is a scalar sort. It does not rank vector units or memory.

## Untimed steps

Measured on 4 cores of an Intel Xeon at 2.8 GHz, once, for one machine's share of `page`:

| Step | Time | Change |
|---|---|---|
| Generate two shards of links | 32 parts of 2.0 s, on all cores | None. The rented machines took 64 s for all input. |
| Generate two shards of points | 32 parts of 0.25 s | None |
| Solve the base graph | 21 s for each check | Once a plan. The solution takes 10 MB. |
| Regenerate a preempted machine's input | A whole generation, while all others idle | Only before another job |
| Check the means | A second k-means | `--skip-means` |

## The sections of a profile

Every machine samples `/proc` each second of a night, and sends the samples and its node's warnings to `recordings/` in the first machine's `--results`.
They survive a lost machine and a failed job. `--traces` records each node of one machine and its cores, without network and disks.
`profile` joins the recordings with each job's trace, and prints a legend last. `--markdown` prints only the phases, in fewer columns.

| Section | Shows |
|---|---|
| Phases | When 50%, 90% and all of the workers had finished. Up to the 90%, the share of core time in each kind of thread, and why cores were idle. |
| Last in a phase | For each worker after the 90%: a fault, the schedule, stolen cores, missed heartbeats, a slower processor, more or longer tasks, or waiting |
| Rounds | For k-means, the seeding, the first, the typical and the worst round as phases, and the times of all |
| Tasks, intervals | The ends and the thread time of each kind of task, and the shares over time |
| Machines | Processor models and their speed, memory, the coordinators' CPU time, and the most frequent warnings |

A phase is the tasks of one stage that end together, apart from those with under 2% of its thread time. Task ends and totals are exact. Shares have the resolution of a sample, and rounds
that of the trace's merged spans, which the heading states. The export has no trace, so its ends are estimated from CPU time.
