# Reusing yesterday's partitioning

## Problem

At 637f048, `--warm-start` made PageRank slower: 13.5 s against 11.7 s on 38 million hashed edges. The join cost more than the ranks saved,
and clustering ran again.

## Options

| Source of the order | Verdict |
|---|---|
| Yesterday's stored dataset | Not built: it would have to be kept, and named by the user |
| A partition file beside the ranks | Not built: a new format, with every id a second time |
| The order of the rank rows | Chosen (6b08bde): a result already lists its vertices partition by partition |

Import reads the rows too, and sends each id's position to its owner. One vertex in 64, and every new one, samples its neighbors. That
positions the new vertices and tests the order, so a sorted or unrelated file falls back to clustering. With 5% of the ids replaced,
a test holds the cut within 1.1 times that of clustering.

## Result

Hashed ids with 2% of the links changed, on one loaded host. Total seconds of alternating runs, in their order:

| Cluster | Cold | Warm | Rounds | Import MB |
|---|---|---|---|---|
| 4 workers of 1 thread, 30 million edges, 388db50 | 7.16, 5.56, 5.88 | 5.67, 4.85, 5.00 | 45-49 to 31 | 311 to 238 |
| 3 workers of 5 threads, 12 million edges, 03ac3c5, ranks in Parquet | 2.50, 2.69, 2.47, 2.20 | 2.98, 2.30, 1.85, 1.39 | 24 to 22-24 | 110 to 92 |

The last warm result was verified. A warm start takes about 0.85 times as long, where the aim was 0.5. It was not timed on separate machines.
The ids are still exchanged and the edges shuffled, and the ranks are still joined in a stage of their own, after the dataset is durable.

Old vertices keep their positions, so the cut may grow over many nights. That was not measured.

## After clustering became cheap

Since 1fee7dbc, label propagation takes about 1 s of a 7 s import, and reading and testing the hints takes as long. Iteration is also shorter. A warm start no
longer beat a cold one.

| Cluster | Cold | Warm |
|---|---|---|
| 4 pinned workers, 15 million edges, 2% changed, 19ee9e06 | 2.88, 2.99, 2.97 | 3.25, 3.14, 2.78 |
| 100 machines under `rotating`, the unchanged graph, about ca0f0c66 | 14.3, 12.1, 13.0 | 16.6, the JVMs' first warm start |

In that run the join began 0.8 s after the last build, since it waits for the durable dataset, and took 2.2 s. Iteration then needed 2 exchanges instead of 13.
The remedy is to carry the ranks with the vertices during import, so that no join stage is needed. Starting the join on the import's layout would gain little,
because its first commit waits for the import's last.

## Ranks travel with the import

The rows already go to the owners of their ids for their positions. Now they take their values along, and one more exchange moves those to the partitions.
They stay in memory. Storing them would need a second kind of entry in the dataset's manifest, and a run to a tolerance does not depend on them.

Total seconds for 30 million hashed edges with 2% of the links changed, on eight pinned one-thread workers of a loaded host. Each cell has six runs in the order
cold, warm, warm, cold, after twelve runs that warm the JVMs. The last warm result of each series matched the reference.

| Version | Cold | Warm | Ratio of medians |
|---|---|---|--:|
| No join stage | 2.46 (2.42-2.61) | 2.43 (2.34-2.51) | 0.99 |
| Also sampling one old vertex in eight | 2.70 (2.46-2.77) | 2.36 (2.30-2.53) | 0.87 |

Import differs by only 0.1 s in the second row, so some of the difference between the rows is noise. The ranks save 4 to 6 of 24 rounds. The aim of half the cold
time is out of reach while every edge is parsed and moved again. This version was not timed on separate machines.

The smaller sample cannot estimate in-degrees, so each long edge counts as 0.6 remote targets. On 48 simulated workers, the largest modelled work rose from 1.19 to 1.28
times the mean. The warm runs of the second row cut 0.19 to 0.21 of the edges, against 0.16 to 0.19 cold; the cause was not isolated.
