# Points that exceed memory

## Problem

Admission required the points and half as much again to fit in memory. So 4 GiB machines refused 625,000 x 768 float32 points each, which are 1.92 GB.

## Design

A worker whose points would take more than half of its memory writes each partition as it reads it, and drops it once it is durable. Iteration then maps the block, as it
does for a stored dataset, and the kernel decides what stays cached. A reader continues only when its partition's write has started, which bounds the memory of the import.

A sixth of the memory keeps partitions outside the page cache, because the worker's native pool is resident anyway. That was not timed alone.

Mapping every job's points would be one mechanism fewer. It was not built: blocks are written with direct I/O, so each job would read them back, and could not start before the writes.

## What failed

4 one-core machines of 4 GiB, 625,000 x 768 points each, k = 2,000, 30 rounds, new JVMs, no stragglers, one run each. A worker has 2,946 MiB for jobs.

| Version | Outcome |
|---|---|
| 9055609: durable blocks are dropped from the job cache | The kernel killed all four workers by round 6, at 3.6 GiB. Native blocks are freed by garbage collection, and no full collection had run. A test with 128 MiB workers had passed, because nothing limited their resident size. |
| 3aa4e34: a full collection after each sixth of the memory is dropped | The import ended at 1.4 GiB. Then the old generation grew to 2.6 GiB, which left 90 MiB of page cache. Stopped in round 15, after about 280 s. |
| 7ee7dc5: `MemoryGuard` collects when the old generation, native and mapped memory together exceed the worker's memory | **196 s, verified**: import 66 s, iteration 133 s, of which 72 s were CPU time of the compute thread. Collections took 2.6 s. |

The heap still leaves only 0.3 to 0.7 GiB of the 1.4 GiB of mapped points resident, so rounds read from the disk.
Keeping all 1.92 GB in memory instead was tried with a limit of four fifths, and a worker died.

Before `MemoryGuard`, a second such job lost a worker during its import, probably because the first job's heap was still resident. The collector returns an empty heap
only over several collections, so af672b0 turns that off for one-thread workers. Second jobs already survived without this option, and it was not measured.
