# Ids and narrow values in point blocks

## Problem

Labels were in input row order, but Spark reads a Parquet directory in another order, so a join by position matched no row. And float16 and int8
input was widened to float32, which doubled or quadrupled the memory, the disk writes and the replication.

## Ids

| Option | Outcome |
|---|---|
| The ids follow the values in the partition's block | Chosen; c87297d. Replication, repair, stealing and stored datasets carry them with no further code. |
| A second block for each partition | Not built. Both blocks would have to stay on the same holders. |
| Export reads the ids from the input | Not built. An accepted job must need no input file. |

Ids are decoded only in the last round. The price is that a partition with ids is collected on the heap first, because its size is not known in advance.

Whether integer ids are unsigned is a fact of the whole dataset: one id of 2^63 or more in the last partition decides the Parquet type of every output file.
So it is in the manifest and not in the block. `verify` first formatted each file's ids as signed, and reported one wrong label on a right result.

Duplicate ids are not rejected, since that needs a shuffle. Each row gets its line, and `verify` compares multisets.

## Narrow values

The values choose the type, not the reader: a partition starts in the narrowest type that holds its first batch, and is re-encoded if a later batch does not fit.
That serves every format, and also integer descriptors that were saved as float32. Ordinary float32 data is recognized in its first row.

2 million points of 128 dimensions, 4 local workers, one run each on a machine with a load average of 49 on 32 cores. The labels were identical.

| Input | Import MB, 637f048 | Now | Import s, 637f048 | Now |
|---|--:|--:|--:|--:|
| float32, the JVMs' first job | 1024 | 1024 | 4.1 | 3.0 |
| float16 | 1024 | 512 | 3.2 | 1.8 |
| int8 | 1024 | 256 | 3.3 | 1.3 |

In that series, iteration on float16 took 11.9 s against the release's 2.9 s. The suspect was decoding in the float32 rechecks. With the next kernel, which has
almost none, float16 took 4.2 and 5.0 s, int8 4.2 and 4.6 s, and float32 5.1 s (k = 300, 5 rounds, warm). The first figure's cause was not isolated.
