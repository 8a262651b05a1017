# Where the time goes in the page-level night

## Question

The [rehearsal](page-rehearsal.md) verified in 393 s on 32 machines. It cannot show what grows with the machine count: a worker's changes and totals
combine less, an exchange has more hops, a k-means round moves nearly every centroid, and the slowest of 250 machines is slower than the slowest of 32. So, at full size:

1. Does the night complete and verify, and how far is each phase from its limit?
2. Are the machines busy, in a long tail, or waiting for each other?
3. After the changes that this suggests, what remains, also under preemption?
