# Cache misses and compilation in a graph import

## Problem

At 34266fcb, the import of `graph` took 17.1 s against 15.4 s in 9d369297, and a whole PageRank on `box` and `peer` took 1.25 times as long.
