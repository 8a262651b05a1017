# k-means in bounded memory

Testers found accepted jobs that ran out of memory, or exceeded `--worker-memory` by a third. In each, something grew with the data that the estimate had as a constant, or not at all.
Raising the estimates would have refused k = 65,536 x 768 on workers of 4 GiB, so each buffer got a bound instead.

| What grew | Its bound |
|---|---|
| [Earlier indexes](bugs/kmeans-retained-models.md) | Two |
| [Candidates](bugs/candidates-exhaust-heap.md) | 2,560 a panel |
| [The state of a sample](bugs/sampled-cosine-state.md) | The 36 bytes a point that admission counts |
| [Cached points](bugs/model-and-points-exceed-memory.md) | What the model and the state leave |
| [The state of other workers' slices, and each thread's tables](bugs/backups-exceed-memory.md) | What the model and the cached points leave; no table |

## One division of a worker's memory

A worker takes the estimate that it reports to admission, and gives the rest of its job memory out in this order:

1. The state of its own points, and as much again for those that it may steal or back up.
2. A quarter of the model and that state, for garbage.
3. The blocks that the import has cached.

| Option | Why not |
|---|---|
| The import caches less | It does not know the model: a job from a jar states its size only once it has the dataset. |
| Release blocks later, when the heap grows | A mapper retains its block, and replacing mappers loses their bounds. |
| Give the points all that the worker's own state leaves | A worker with many points could then steal nothing. |
| Refuse backups unless two more tables fit | That would end backups at k = 65,536 on 4 GiB, where a tester's pause had passed. |

The two merged tables of backups and the float32 index of coarse data are still outside the estimate. They use the room between the job memory and the heap's limit.

## Cost

`kmeans --local` on four cores of a loaded machine, in three alternating runs. The figures are user CPU seconds. Centroids and labels had the same bits.

| Input | a15f75d7 | With these bounds |
|---|--:|--:|
| 600,000 x 128, k = 2,000, 30 rounds | 49.9, 52.8, 54.4 | 46.6, 54.0, 52.9 |
| 100,000 x 768, k = 16,384, 8 rounds | 61.8, 66.7, 68.1 | 62.8, 68.6, 64.5 |

A worker of `300m` and 8 threads beside two of `2g` ran out of memory on 45 million points at a15f75d7, and does not now (one run each).
The tester had suspected the first grid. That is unchanged; the worker now steals nothing that does not fit, and caches no points.
