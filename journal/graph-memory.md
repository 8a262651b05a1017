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

## Measurements

Three workers of 512 MiB on four cores of a loaded machine, with 100 million edges of a web graph. The table has the workers' CPU seconds in three alternating runs.
The new build also has the other fixes of this release, so the import's difference is not attributed.

| Work | a15f75d7 | After |
|---|---|---|
| Import | 28.1, 28.0, 26.0 | 29.4, 28.9, 30.3 |
| First PageRank on the stored graph | 20.7, 21.2, 22.9 | 20.6, 24.2, 21.7 |
| Second PageRank | 12.3, 11.1, 11.5 | 10.8, 13.5, 13.0 |
| One command with import and export, in other clusters | 53.2, 55.6, 53.2 | 59.1, 57.3, 61.6 |

That cluster still ranks 100 million edges with ids in crawl order, hashed ids and URLs, all verified: 66.7 million edges a GiB.

Five jobs on workers of 256 MiB near the limit of admission completed without an `OutOfMemoryError`, four of them with one worker killed: vertex values with `--rounds`,
ids of 120 bytes, random targets with `--rounds`, a damping of 0.98, and `wcc` on two workers. So did jobs with only tiny weights, and with 1.8 GB of ids. Their values were not checked.

## Limits

- A graph of an earlier release has only the vertex count of each unit, so its far rows are taken to follow the block lengths.
- The far rows of a unit are the import's estimate, scaled to the counted total.
- A jar's program may keep any amount. One that is no `LargeGraphJob` also gets each partition on the heap while it opens.
- Units move only within a group, so a takeover can exceed a worker although the cluster has room. The next attempt then spreads the units.
- Relays are counted for the groups of the import, so a stored graph that later runs in groups lacks them in its estimate.
- The files of transformed blocks are not part of the disk estimate.
