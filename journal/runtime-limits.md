# Limits and suspected bugs of the two runtimes

All come from the project's own notes or from independent testers (models). None is known to give a wrong result.

| Report | Finding |
|---|---|
| A custom job that never converges runs for ever without `--deadline` | No general fix exists. The runtime cannot tell a diverging job from a slow one: a path of a million vertices changes one value in each of many rounds. Any limit would fail valid jobs. The manual promises this behavior. |
| Recovery can go behind the last committed round | A checkpoint is read from any holder that answers. With none, the alternative is to wait for data that can be recomputed, which the design rules out. Every round that is read is whole and certified. |
| `pagerank --rounds` starts again after a loss | It needs every partition in the same round, and takes no checkpoints. That costs time only. Not changed. |
| Two reducers of a group forward overlapping sums during a lasting cut | Not reproduced. By reading, the stall needs the cut to last, and a broken link now restarts the stage; see [the entry](bugs/broken-worker-link-blocks-jobs.md). |
| PageRank at damping 0.99 with `group-rounds=64` stayed at 1.7e-3 under faults | Seen once. Without faults, three simulated runs on shuffled cycles with a teleport vector completed in 147 to 185 steps. Not tried with faults. |

## State that compute threads share

After the race in `Routes`, both runtimes were read for fields that tasks share. No further race was found.

| State | Why it is safe |
|---|---|
| `Roles.listPartitions` | Only the event loop calls it. Tasks call `getOwner` and `getShards`, which write nothing. |
| A publisher's slots | Concurrent streams write disjoint ranges. |
| Inboxes, publishers, partitions | `StepTasks` starts a step only after the tasks of the previous one have ended. |
| Contributions of sibling partitions | Sweeps read them during writes by design. Certificates read them while no sweep runs. |
| `RowTable`, `GlobalSums`, `MappedEdges` | Concurrent or synchronized. |
| A slice's mapper | The event loop reads it only while the slice is not busy. |

104 small PageRank, `wcc` and k-means jobs, three at a time on five workers with 2, 4 and 8 threads, all completed with one attempt of each stage.
