# Cache misses and compilation in a graph import

## Problem

At 34266fcb, the import of `graph` took 17.1 s against 15.4 s in 9d369297, for a target of 6.2. A whole PageRank on `box` and `peer` was slower than in that release too.

Unless stated, figures are from four cores of a 2.3 GHz Xeon whose other 28 were overloaded, with 100 million edges as text. Equal runs differed by 10 to 20%.

## Roofline for hashed ids

| Core-ns an edge | Limit, estimated | 34266fcb | After |
|---|--:|--:|--:|
| `parse`: the reader has about 25 | 30 | 76 to 83 | 50 to 53 |
| `sample` | 20 | 53 to 56 | 51 to 54 |
| Eight label phases | 15 | 46 to 48 | 45 to 47 |
| `move`, `collect` | 15 | 48 | 47 |
| `index`, `resolve`, `build` | 8 | 27 to 29 | 26 to 27 |
| **Tasks**, warm in one JVM | 88 | 252 to 262 | 222 to 224 |
| Finding the pieces in the store | 0 | About 30 | About 30, before the larger ranges |
| Serving and receiving 37 bytes on loopback, at 2.5 to 3 ns each | 100 | 90 on 4 workers | The same |

G2 allows 250 ns for all of it, collections and barriers included. The bytes alone take 40% of that, and the tasks' limit another 35%. So this design cannot meet G2 by tuning.
The profile is flat, and its top entries are first accesses to pieces and arrays. A task's arrays exceed the 2 MB of a core's cache.

## Each change by itself

| Change | Measured |
|---|---|
| `parse` sorts each page of 32,768 edges by range, and gathers the ranges from the pages (`EdgePartitioner`). A range is one multiplication. | `parse` 77 and 81 ns to 47 and 54, on half of the files. It allocates 17 bytes an edge instead of 41. |
| `sample` decodes its pages twice instead of storing all sources, `move` and `collect` gather page by page, and small id tables are sparser | 33 bytes an edge fewer allocated. The times are within the noise. |
| A clustered graph has half as many ranges, and so a quarter of the pieces | With the store's lookups: 256 ns to 217, and 217 with a quarter of the ranges. One run each. |
| The loops of the phases are not inlined into their callers | C2's CPU time in a first PageRank on 25 million edges and four one-core workers: 9.8 and 9.6 s to 8.7 and 9.0. The import: 3.13 and 3.14 s to 2.45 and 2.95. |
| `--local` imports 400,000 edges in memory four times while its cluster starts (`ImportWarmUp`) | On 16 cores, the import fell by 0.06 to 0.46 s in four pairs. With warm-up lists of the real class and a smaller `readAddresses`, by 0.6 to 1.1 s of about 3 in three. |
| `--local` promotes after one collection, with fixed survivor spaces | 35 collections instead of 70, and pauses of 357, 767 and 285 ms instead of 503, 1,326 and 401 |

**The warm-up was removed again**; 020054cd has it. In six of those seven pairs the iteration was slower, by up to 1.2 s, and the whole commands had equal means, at a load of 200 to 900.
I did not find out why. On an idle machine at d981f9ae, the import of `peer` took as long as in the release, 2.0 s, and that of `box` 1.47 s against 1.00.

## Together

Import seconds of 100 million hashed edges on four one-core workers without start-up caches, in three alternating clusters. The last result of each was verified, or compared with a verified one.
Most of the input was not in the page cache before the second cluster of the new code.

| Job of the JVMs | 34266fcb | Now |
|---|---|---|
| First | 24.6, 27.0, 24.1 | 17.1, 18.5, 18.6 |
| Second | 13.3, 14.6, 15.7 | 12.4, 12.3, 9.8 |
| Third | 13.1, 11.4, 12.2 | 12.7, 10.8, 10.2 |

The new code includes other changes of the same day. `graph` itself has not run with it, and an eighth less would still miss G2 by more than twice.

**G1.** Three workers of 512 MiB imported and ranked 100 million edges in crawl order and with hashed ids, and 97 million with URLs, all verified: at least 64.7 million a GiB.

**C2** is not established on separate cores, where the ideal is 1.06. One of 16 one-core workers was killed in an import of 100 million hashed edges:
at about 85% of the previous import's time, or in the last row once `build` had begun.

| Cores | Import seconds without and with the death | Ratios |
|---|---|---|
| 16, shared with other work; not verified | 6.4 and 6.7; 5.5 and 7.9; 6.1 and 7.2 | 1.04, 1.44, 1.19 |
| 4, where a death costs no capacity; compared with a verified result | 11.0 and 17.3; 15.7 and 16.5; 13.9 and 13.4 | 1.57, 1.05, 0.97 |
| The same, with one worker fewer after each pair | 12.2 and 11.6; 10.2 and 11.1; 10.9 and 11.2 | 0.95, 1.09, 1.03 |

The second death of each row was the scheduler's. Imports without a death differed by as much as these ratios.

## Wrong guesses and failures

- **A reused partitioner has no state after `clearEdges`.** Its writer kept the page during which a task was cancelled, and the next task stored that page instead of its own first one.
  One import on real workers failed with an index out of bounds, and others could have had wrong edges. No test cancelled a task.
  `LocalPipeline` now cancels each task between its two runs, which fails without the fix.
- **A global compiler option would do.** C2 took 3.3 s for the phases in one JVM. It took 2.8 to 4.4 s with less unrolling, or without vectorization, range check elimination or unswitching, and 2.4 s with the named methods.
  `FreqInlineSize=50` gave 2.1 s, but would also apply to users' programs.
- **Sending each edge only once saves an exchange.** Shuffled lines have almost as many distinct sources on a worker as edges, so asking for each source's cluster costs 6.5 bytes an edge, and the sample 4.7 more, where `move` costs 8.6.
  A compact table of all sources on every worker would save about 3 of 37 bytes on 16 machines, and lose on 250. Both are estimates. H2 needs the import to fall from 113 s to about 68, so it stays missed.
