# The stored graph: a contract between import, iteration and membership

## Problem

A page-level worker has 512 million edges, 20 million vertices, 4 cores and 16 GiB, and stores as much again for others. The graph has 5 billion vertices.
Block 1 has `int` global indexes, and must be decoded to the heap before a sweep, so a standby cannot take a unit without rebuilding it.
Import, the fixed-point runtime and membership are about to be rewritten side by side, and all three depend on what is stored.

`io.stagger.worker.dataset` has the code, and its Javadoc the byte layout. It can change until a release writes it.
Figures marked *measured* are thread CPU time on one core of a heavily loaded Xeon with 2 MiB of L2 cache. All others are arithmetic.

## Decisions

| Subject | Decision |
|---|---|
| Address | In memory and on the wire: (unit, local `int`). Stored targets are dense `long` global indexes, and `StoredGraphMetadata.findUnit` converts. A kernel never sees one. |
| Unit | A range of global indexes with all their out-edges. It is one block, one manifest partition, one build task, and what moves. No 16-bit limit. |
| Unit size | About 8 million edges at most, and at least 16 units a worker and 4 a thread. At page level: 64 a worker, 16,000 in all, each of 312,000 vertices and 23 MB. Import cuts by work, received values included. The format accepts any size. |
| Edges | Rows by target. A *near* edge is an int16, source minus target. A *far* edge is an int32 source whose sign bit ends the row. |
| Far rows into the own unit | They exist: 1.5% of the edges at page level. The runtime delivers them like rows into another unit of the same worker, so they need no third kernel. |
| Weights | float64, in edge order. `GraphBlock.replaceWeights` gives a job its transformed copy. |
| Hubs | In-links stay with their sources: a page with 500 million of them is one far row in each unit. Out-edges share a unit, so the 1 GiB block allows about 170 million, or 75 million with weights. |
| Out-degrees | Stored, 0.16 bytes an edge. Opening a block checks their count and their sum of sources against the edges. |
| Ids | The last section of the same block, which no sweep touches. So export finds them at either holder, and the block count does not double. |
| Index maps | Only each unit's sorted far targets are stored. All maps are derived from them, once for each grid. |
| Metadata | Each unit's vertex count, the edge count and three flags: 48 kB at page level. The manifest adds about 1 MB, and its block lengths estimate the work. |
| Placement | A dataset names no slot or group. Neighboring units have the most edges in common; that is all that it says. |

## Edge layouts

| Layout | Unit | Edges to own vertices | Other edges |
|---|---|---|---|
| `csr32`, today's arrays | Any size | int32 sources, with a loop for each row's remainder | int32 sources, row offsets, a loop for each row |
| `flag32` | Any size | int32 sources, with a masked remainder | int32 sources with an end bit, prefix sums without a branch |
| `tile16`, the eager prototype's | 65,535 vertices | uint16 sources, rows padded to four | uint16 sources, row offsets, prefix sums |
| **`delta16`** | Any size | int16 differences, with a masked remainder | As `flag32` |

*Measured*, alternately in one JVM for each graph: the median and range of 5 builds and 9 sweeps. A build starts from edges that are sorted by source.
A sweep reads a mapped file, updates every vertex in place and sums every far row to float32; the total was checked against a plain sum in every run.
It does not scatter or encode the rows. Bytes include out-degrees and targets, but no ids. Units have 327,680 vertices, except in `tile16`.

| Graph | Layout | Bytes an edge | Far rows an edge | Build, ns an edge | Sweep, ns an edge |
|---|---|--:|--:|--:|--:|
| Crawl order: 33.6 million edges of `--edges 128b --lift 4000`, from page 4.5 billion | `csr32` | 4.91 | 0.107 | 15.7 (13.1-19.9) | 3.09 (2.70-3.45) |
| | `flag32` | 4.49 | 0.107 | 16.9 (13.9-18.6) | 1.99 (1.78-2.29) |
| | `tile16` | 3.08 | 0.112 | 18.5 (16.4-19.5) | 1.93 (1.42-2.51) |
| | **`delta16`** | 2.83 | 0.109 | 16.4 (13.5-20.3) | 2.30 (2.09-2.61) |
| The same, in units of 81,920 | `csr32` | 4.95 | 0.111 | 17.0 (12.5-19.0) | 2.20 (1.98-3.00) |
| | `flag32` | 4.51 | 0.111 | 16.6 (13.7-18.3) | 1.34 (1.28-1.86) |
| | `tile16` | 3.08 | 0.112 | 17.1 (12.8-17.8) | 1.41 (1.26-1.96) |
| | **`delta16`** | 2.86 | 0.112 | 16.5 (11.7-18.4) | 1.48 (1.34-2.14) |
| The same, shuffled in windows of 4,096 pages: a stand-in for well clustered hashed ids | `csr32` | 4.93 | 0.107 | 20.3 (16.2-21.4) | 2.46 (2.23-3.22) |
| | `flag32` | 4.51 | 0.107 | 20.2 (18.9-21.8) | 1.67 (1.56-2.38) |
| | `tile16` | 3.10 | 0.112 | 17.6 (17.5-18.5) | 1.58 (1.31-2.27) |
| | **`delta16`** | 2.85 | 0.109 | 18.7 (17.4-19.8) | 1.79 (1.61-2.68) |
| `--shape hashed --edges 32m --lift 4`, in id order, not clustered | `csr32` | 4.89 | 0.116 | 49.5 (39.1-50.1) | 4.56 (4.23-6.16) |
| | `flag32` | 4.43 | 0.116 | 47.1 (40.5-47.8) | 2.74 (2.55-3.91) |
| | `tile16` | 4.72 | 0.459 | 50.2 (41.3-51.8) | 1.93 (1.85-2.82) |
| | **`delta16`** | 4.36 | 0.154 | 46.8 (42.9-46.9) | 2.66 (2.58-3.89) |
| cnr-2000, one unit | `csr32` | 4.81 | 0 | 14.1 (13.5-79.7) | 2.27 (2.22-2.35) |
| | `flag32` | 4.81 | 0 | 14.2 (13.3-14.7) | 2.09 (2.03-2.24) |
| | `tile16` | 3.27 | 0.005 | 14.2 (12.0-21.7) | 2.02 (1.57-2.09) |
| | **`delta16`** | 2.83 | 0.001 | 12.7 (11.9-20.5) | 2.20 (1.79-2.33) |

Compare within a graph only: `tile16` does identical work in the first two, and differs by 37%. The hashed graph has only four units, so its rows combine far better than at page level.

**`delta16` is the smallest, and not the fastest.** On the web graphs it sweeps 5 to 19% slower than `tile16`, and 5 to 16% slower than `flag32`.

- Against `flag32`, 30 sweeps lose 3 to 9 ns an edge. But 1.66 fewer bytes save 17 ns for each copy that is sent, at 10 ms of a core for each MB.
  They also save 1.7 GB of disk writes a worker, and 37% of each repair.
- `tile16` needs 76,000 units and blocks, or a second level inside a unit. Block 1 would not convert one to one. Without locality it has three times the rows.

The committed code, *measured* in five runs, with dense integer ids:

| ns an edge | Crawl order | Hashed | cnr-2000 |
|---|--:|--:|--:|
| `encodeBlock`, argument checks included | 20.1 (18.8-21.0) | 41.2 (39.8-42.6) | 13.6 (13.1-17.3) |
| `openBlock` of a new mapping | 3.3 (3.0-3.4) | 2.8 (2.7-3.0) | 3.9 (2.9-4.7) |
| `openBlock` of block 1 | | 44.2 (43.3-48.1) | 26.6 (23.2-35.5) |
| `toGraphPartition` | | 16.1 (15.9-18.7) | 19.0 (18.1-22.2) |
| Bytes an edge of block 2; of block 1 | 2.87 | 4.40; 3.11 | 2.93; 1.73 |

An id takes 1 byte if dense, 9.2 if hashed and unsorted, and 19 for a generated URL of 52 bytes in crawl order.

### Wrong guesses

- **16-bit sources make the sweep fast.** Most of the gain came from removing branches: `flag32` equals `tile16`, with 1.5 times the bytes.
- **Block 2 would be smaller than block 1.** It is 1.4 to 1.7 times as large. Block 1 is compressed, but needs 4 more bytes an edge of heap.
- **Combining on the worker removes many rows.** It removes 6%; see below.

## Roofline of one worker

The night's 300 s are 2,340 core-ns for each edge, k-means included.

| Work | Limit | With this format | Seconds on 4 cores |
|---|---|---|--:|
| One sweep | 2.7 bytes an edge at about 10 GB/s a core: 0.27 ns. One load and one add an edge: about 0.4 ns. | 1.5 to 2.3 ns | 0.2 to 0.3 |
| 18 tasks a unit, with two near passes and one far pass | | 70 ns | 9 |
| Their exchange: 49 MB to the group and at most 44 MB across, in each of 18 steps | | 33 ns | 4 |
| Build | 12 bytes read twice, 4 scattered, 3 written: about 4 ns | 20 ns | 2.6 |
| Open, on both holders | One pass | 6.6 ns | 0.8 |
| Send the replica, 1.47 GB | | 29 ns | 3.7 |
| Write 2.9 GB | At an assumed 250 MB/s | | 12, in the background |
| Derive the maps | | About 12 ns | 1.5 |

So the format accounts for about 22 s of CPU. Parsing and indexing, at a target of 340 ns an edge for all of import, take twice that.
The sweep is four times above its limit. Its cost is probably the mispredicted end of each near row; that was not profiled.

## Index maps

*Counted* on the 64 units of worker 225 of the page-level graph, with 25 workers a group:

| | Count |
|---|--:|
| Edges; those that leave their unit | 512.3; 76.7 million |
| Rows into other units | 52.9 million |
| Distinct targets of the worker: its own; in its group; in other groups | 0.6; 4.8; 44.4 million |
| Units that one unit links to, on average | 15,996 of 16,000 |

A pair of units shares 52 rows, so nothing may be stored or sent for each pair. A worker has about 3,100 targets for each destination unit.

| Map | Holder | Derived from |
|---|---|---|
| Far row to position in the home slot's target list | Home and standby of the source unit | A merge of `readFarTargets` over the slot's units. The standby may use explicit targets instead. |
| Position in a slot's list to position in the group's list | The relays in the columns of the destination's home and standby | A merge of the lists that the row's slots send |
| Position in a list to local index | Home and standby of the destination unit | The lists that slots and relays send |

Storing them would tie a dataset to one grid, add 1.2 GB a worker, and make each block depend on all others, which retryable build tasks cannot afford.
Deriving them costs about 400 MB of messages and 6 core-seconds a worker, and can start with each finished block.
They are functions of the blocks and the grid, not of the current owners or incarnations. **So a move rebuilds nothing**, and a replacement asks its row and column for the same lists again.

## Budget of one worker

| Item | Bytes each | GB |
|---|--:|--:|
| Own vertices: value, inbound sum, contribution, published contribution, edge share | 40 | 0.80 |
| Frozen values and totals of a global round | 16 | 0.32 |
| Standby vertices: value | 8 | 0.16 |
| Row maps, own and standby: 2 x 56 million | 4 | 0.45 |
| The slot's float32 accumulators: 50 million | 4 | 0.20 |
| Relay maps and accumulators for two columns: 2 x 44 million, if the group combines nothing | 8 | 0.71 |
| Inbound maps and inboxes, own and standby: 2 x 49 million | 5 | 0.49 |
| **Heap** | | **3.1** |
| Own blocks, in the page cache | 2.87 an edge | 1.47 |
| Standby blocks, in the page cache if there is room | | 1.47 |
| **Memory** | | **6.1** |
| Disk: both sets of blocks, with dense; hashed; URL ids | | 2.9; 3.3; 3.7 |
| Disk: two checkpoints, and a result with raw URL ids, two copies each | | 0.6; 2.4 |

That is 90 million edges a GiB for every kind of id, against a target of 64. Import's spilled runs are extra. The heap limit must leave room for the page cache.

A far row costs 33 bytes in all. **The target therefore holds only up to about 0.3 far rows an edge**, so hashed ids must be clustered.
The `random` shape has 0.8, and needs 14 GB for its maps. Admission must count rows.

## Producers and consumers

| Part | Producer | Consumers |
|---|---|---|
| Global indexes and the cut | Import | Its build tasks. They need the final global index of each target, and no other unit's data. |
| Block 2: role `graph`, one manifest entry a unit, the home first among its holders | Import: `UnitEdges`, `GraphBlockWriter`. It checks the 1 GiB limit. | Iteration: `GraphBlock`. Joins and export: `readIds`. Repair: opaque bytes. |
| Metadata 2, in `Manifest.metadata` | Import | Iteration and joins. Coordinators do not parse it. |
| `Manifest.estimate` | Import, from counted vertices, edges and far rows, with a formula that the runtime owns and puts in the `dataset` package | Admission |
| Joined values: `encodeVertexValues`, unchanged | Join | Iteration |
| Index maps, extracted units, out-edge indexes for sparse tasks | Iteration, in memory | Iteration |
| Checkpoint | Iteration | Recovery, and export of a running job |
| Final result: `ResultCodec` tables with ids, unchanged, so it outlives its dataset | Iteration | Export |
| Grid and bindings | Membership | Import, iteration, repair |

A **checkpoint** holds values alone: for each unit in its entry's `partitions`, the `encodeResult` values by local index. The values of extracted vertices return to their units first.
It is therefore valid on any grid. One block for each pair of owner and other holder puts its second copy where recovery needs it.
It must pin its dataset, because its export reads the ids there. Checkpoints of earlier releases are result blocks, and stay readable as such.

A mapping can be damaged after `openBlock`. A linear job needs `verifyAfter` only around the tasks of a global round, whose totals come from the values alone.
A job that takes a minimum needs it around every task, because no certificate detects a label that is too low. Prefix sums serve only the changes of linear jobs, unless the certificate bounds their error.

## Slots

1. A **grid** is groups (rows) of **slots**, with a home slot and a standby slot for each unit. The leader commits it with a version, and it never changes.
2. A unit's two slots are in one group, in different columns and in different failure domains. A slot's standbys are spread over its group.
   So a group must mix the domains: five slots from each of five pools. Today's `PartitionGroups` does the opposite, and aligns groups with domains.
3. A group should have a contiguous range of units, and so should a slot. That affects only speed. Iteration must be correct for any assignment.
4. A **binding** gives a slot to a worker incarnation, with an epoch and its own `BlockId.writer`. Maps and routes name slots. Messages are fenced by the binding's epoch.
5. A death vacates a slot and changes no map. The other holder of each unit runs it, and the other column relays. Ownership between a unit's two slots is the runtime's decision, without a coordinator.
6. A joiner takes a vacant slot, preferably one of its own failure domain. It copies the slot's blocks, derives its maps, and then reports each unit as ready. It gets no unit before that.
   If it shares a domain with a unit's other holder, repair keeps a further copy elsewhere. Such a copy counts for durability, and runs nothing.
7. Any other change is a **new grid version**: more workers, a slot that stays vacant, or a unit that has lost both slots. Blocks are copied and maps derived while the old grid runs, if it can.
   The switch happens at a committed global round, and transfers only values.
8. A stored dataset on another worker count is the same case. The first grid prefers the present holders, and blocks are copied whole, never cut again.
   With at least 11 units a worker, the page-level dataset serves up to 1,450 workers.
9. A unit whose copies are all gone depends on the whole input. It is rebuilt from import's stored outputs while they exist, and otherwise by a new import, which invalidates the checkpoints unless the cut and the order are the same.

## Compatibility

**Datasets.** `StoredGraphMetadata.decode` and `GraphBlock.openBlock` read both versions. Block 1 converts in memory, from its own bytes alone, and nothing is rewritten on disk.
Partition i becomes unit i with the same indexes, so manifests, joined values and checkpoints remain valid. Each holder converts before its first task, and the copy counts as memory.

**Jars.** `GraphPartition` and `GraphMetadata` are records with `int` components, which cannot be widened, and a partition has all its edges on the heap. So the `long` accessors are on new types:

| Released | Added |
|---|---|
| `FixedPointAlgorithm`, `GraphSummary` | `LargeGraphAlgorithm`, `LargeGraphSummary` |
| `FixedPointJob`, `GraphPartition` | `LargeGraphJob`, `GraphUnit`, which `GraphBlock` implements |

Implementing them is the opt-in. Their default methods adapt the released calls, so they run on today's runtime, and the four built-in jobs already use them.
The new runtime calls the new methods if the algorithm has them. For any other it calls `toGraphMetadata`, which refuses more than 2^31 - 1 vertices, and passes a temporary `toGraphPartition` to `createProgram`.
If such a job transforms weights, the runtime encodes `listEdges` of the transformed partition. Either kind of job is then swept from a block.
The manual should describe the new types once a large graph can run.

## Open questions

- How much does a group combine? It was not counted. The worker's 6% suggests little, and relays then double the bytes and only save messages.
- Do far rows into the own unit cost steps? They miss the Gauss-Seidel order. They are 0.7% of cnr-2000's edges, but most edges of a large unit without locality.
- How many far rows does the real clustering leave with hashed ids? The shuffled windows are its best case.
- Are smaller units better? At 81,920 vertices, `delta16` was 5% behind `tile16` and not 19%, for 3% more rows and 61,000 blocks.
- `PageRankJob.RESIDUAL_ROUNDOFF` is justified for 2^31 terms in any order. Beyond that, the runtime must sum the residual by unit, and the comment must say so.
- Weighted jobs copy 8 bytes an edge to the heap in `readWeights`, one unit at a time. Transformed weights stay in memory. Storing exact float32 weights would save 4 bytes an edge.
- The hubs' units receive a row from every slot or group, like all others, but were not checked for balance.
- The column codecs are still in `api`, since results and block 1 use them. Block 2 does not.
