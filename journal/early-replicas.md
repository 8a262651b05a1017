# Stealing slices before replication ends

Pushes and the delay until the end of seeding were replaced in [point replication](point-replication.md).

## Problem

A slice can move only to a holder of its partition, and a worker counted as one once it had synced the file and the directory. A `box` trace under
`persistent` at eda69d3 showed the first full pass taking 10.9 s, against 5.8 s without stragglers, with 22 workers idle for 5 s.

The first guess was that holders wait for the whole import. They did not: each found its replicas one by one. But a straggler's replicas arrive last.
It ran three writes at a time, each with one chunk in the network, and the next started only after both fsyncs, on a disk that all other workers saturate.

## Options

| Option | Outcome |
|---|---|
| A lagging home pushes to faster holders, through the page cache | Chosen; 9a1b096 |
| Replication waits for the end of seeding | Chosen; 4f03041 |
| A slow reader gets a smaller share | Chosen; see [point import](point-import.md#handing-over-unread-input) |
| Pushes during seeding too | Seeding took 1.8 s instead of 1.0 s, because all members wait for the pushing straggler. |
| Every home pushes everything | On 12 workers: 20.8 against 22.4 s under `persistent`, 20.4 and 18.6 against 22.0 and 20.6 s under `rotating`, and 16.8 against 17.5 s with no straggler. Rejected, without a run between hosts, because there it leaves the straggler no priority. The maps were also faster in these runs, which explains about half of the gain. |
| Every replica goes through the page cache and is readable on receipt | 16.9 against 20.6 s under `rotating`, where the maps explain 2.3 s, and 18.1 against 17.5 s with no straggler. One pair each, so not settled. |
| A pushing worker suspends its incoming replicas | 28.7 against 28.4 s between hosts. In 4f03041, removed in 32aba55. |
| The holder reads its copy from the input | Not built. At full size the input is on the owner's machine, and holders are on others. |
| The holder receives into its own memory | Not built. That can double a worker's points, and admission does not reserve it. |

The three variants of the push and page cache rules differ from 9a1b096 in one condition each, and have no commits.

## One machine

The times in this file are seconds, with 625,000 points a worker, seed 77 and jobs of 2 to 8 rounds. Runs of equal length gave equal inertia; the labels
were not compared. This machine was busy with builds.

| `box`, `persistent` | Before | After |
|---|---|---|
| Pushes alone: the first full pass, one pair | 10.2 | 5.6 |
| All three changes: end of the first full pass | 16.4, 13.9, 13.2 | 7.1, 6.7, 7.6 |

Without stragglers that pass ended at 5.4 s. The rule is not selective: even then, 120 and 182 of 384 partitions were pushed in two runs.
A needless push adds no transfer, only page cache.

## Between hosts

6 virtual machines with 4 workers each, on a tunnelled network. Their speed varies between runs.

| Job | Before | Pushes | And the handover | And replication after seeding |
|---|---|---|---|---|
| `persistent`, 8 rounds | 44.9 | 41.6 | 39.0 | |
| `persistent`, 2 rounds, other machines | 31.5 | | | 29.6 (28.7 without the handover) |
| `rotating`, 2 rounds | 26.0, 25.2 | | | 24.9, 23.1 |
| No straggler, 2 rounds | 21.9, 21.4 | | | 27.2, 21.4 |

The first row ran from left to right, so warm-up may explain a part. The last column still had the suspension. In its 27.2 s run the import ended after the
last round; the cause was not isolated.

**Pushes gain little here.** A straggler is limited by its CPU, not by a disk or a window: four pushes took 3 s even while the others were idle, and it
completed about four during the 8 s in which they replicated. They still wait about 6 s for a persistent straggler in the first full pass.

Beside replication, seeding took 6 to 8 s under `persistent`, because the straggler spent its CPU time on replicas. Without replication it takes 1.2 to 1.5 s.
Most of that gain is lost again, since the others had used the wait to replicate, which costs each about 4.5 s.

Untried: a straggler that maps nothing until its pushes are done, no ordinary replication during the first full pass, and stealing by workers on the same host.

## Pushes stay within a host

With 8 workers on each of 3 machines under `rotating`, pushes made replication far slower. All runs used the same machines, in this order; the last two rows alternated.

| Version | Rounds | Job | Import with replication |
|---|--:|---|---|
| 12f8ae8, with pushes | 30 | 111.6 (cold), 110.5, 95.9 | 86.7, 70.5, 79.6 |
| eda69d3, before them | 30 | 84.3 (cold), 68.1 | 34.8, 28.9 |
| 12f8ae8, pushes disabled | 6 | 45.7 (cold), 36.1 | 38.7, 31.7 |
| 12f8ae8, with pushes | 6 | 120.1, 93.3 | 119.6, 92.9 |

The wrong guess was that a needless push is harmless. Most workers push, and each push keeps 2 MiB in the network, which probably overloads a shared link;
that mechanism was not isolated. With one worker a machine, replication was slow in one of six runs under `one-10x` (42 s against 11 to 16 s).
`cross-host-push` is therefore off since dc7e032, which took 68.5 (cold), 61.6 and 58.7 s on three other machines. The simulator turns it on, because each of its failure domains is a host.

## Faults before replication ends

12 workers, 3 rounds, one run each, with the fault at the start of iteration. The job took 13.6 s with no fault, 17.0 s with a killed worker and 19.2 s with
a 10 s pause. Both faults restart the import, so a later one also loses the rounds until then.

## Safety

A pushed block enters the store's index only after both syncs, so inventories, remote reads and acknowledgements of writes do not see it earlier.
If its fsync fails, the kernel may drop pages of a mapping that was already verified. The worker therefore exits.

A write whose block was pushed ends at once on the remote side. As a sample of network speed, it would make the local write look slow and get it hedged,
so it does not count as one. A write that joins a running push reports no progress, and can be hedged once.
