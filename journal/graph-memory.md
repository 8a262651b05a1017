# The memory of a graph's iteration

## Problem

Independent testers (models) found seven accepted graph jobs that ran out of memory twice and then waited. The causes were shared:
some heap grew with the edges or ids, buffers were sized by counts, admission compared only sums, and the second attempt repeated the first.

## Decision

Each use of the heap is now one of three kinds.

| Kind | Uses | Rule |
|---|---|---|
| Counted | Vertex arrays, far rows, vertex values | `UnitMemory` gives the bytes of each unit. Admission, the planner and the worker all read it. |
| Cached | Slow edges, the next values of `--rounds` | Reserved from `CacheBudget` before the allocation. The limit is what the counted units leave, so a takeover revokes slow edges. |
| Buffered | Snapshot blocks, checkpoint reads, copies of blocks | A fixed fraction of the memory, in bytes. Further copies go to mapped files. |

The manifest records each unit's vertices and heap. The import's placement is unchanged: the leader corrects it when it plans the iteration's grid.

## Options

| Option | Outcome |
|---|---|
| Count edges and ids in the estimate | Rejected. It refuses jobs that complete from the disk. |
| Apply PageRank's scale for each source inside the kernel | Not built. It does nothing for a jar's `transformWeights`, or for the conversion of version 1 blocks. |
| Write transformed blocks through the block store | Not built. It would sync and replicate data that one task can derive again. |
| Count the next values of `--rounds` | Rejected. A unit without them repeats one sweep, as after a move. |
| Weigh units by heap instead of work | Rejected. It changes the plan of every graph. `MemoryBalancer` moves units only from a worker above its limit. |
| Move a standby whenever that makes the fullest worker less full | Failed. Where no takeover could fit, three of four standbys collected on one worker, and admission refused a job that fits. |
| Move it only for a gain of half a unit | Failed. It left a worker above its memory after a loss, although a plan existed. Standbys now move only if the candidates have the memory together. |
| Require room for a lost domain of every job on a stored graph | Failed an existing test, and would refuse jobs on a cluster that has shrunk. A job must keep the room only if its dataset has it. |
| Halve the threads again after each error | Not built. A job that resumes on larger workers would keep one thread. |

## Limits

- A graph of an earlier release has no counts for each unit, so its heap is taken to follow the block lengths.
- The far rows of a unit are the import's estimate, scaled to the counted total.
- A jar's program may keep any amount. One that is no `LargeGraphJob` also gets each partition on the heap while it opens.
- Units move only within a group, so a takeover can exceed a worker although the cluster has room. The next attempt then spreads the units.
- The files of transformed blocks are not part of the disk estimate.
