# Exact reduces

**Problem.** A k-means round sums 2,000 rows of 257 longs (4 MB) from every worker, with each point counted once, while slices move
and reducers pause or die.

## Options

Only the last one was built. The others were rejected on estimates.

| Option | Why not |
|---|---|
| Absolute sums for each partition | 4 MB for each, added every round, which rules out slices smaller than a partition |
| A running absolute sum for each worker, delta-coded on each link | A handover needs a pass over the points on the slow donor, and reducers keep state for each sender |
| Reduce changes, keep totals at the roots, broadcast centroids | Saves about 1 MB for each worker and round, but a lost root loses its totals |
| Reduce changes, keep totals on every worker | Chosen: every role is stateless, so failover is a resend |

The price of reducing changes is that a slice without its cache must replay the previous round first.

Overlap needs no recombination request. Owners' sums are disjoint within a placement epoch, a duplicate travels as a single slice, and
a new epoch discards all partial sums. At `60a2883`, 6,000 seeds of random pauses, slowdowns, one-way cuts and crashes all gave the
synchronous result without a restart (`ExactRoundRecoveryTest`, `-Dstagger.exact.seeds=6000`).

## Measurements

One run at `ada7f92`, on 104 one-core workers on 13 machines, with 65 million points of 128 dimensions and k = 2,000:

- From the last map to the model updates took 30 to 80 ms, in rounds of 1.5 to 3 s. The guess that reduce latency would be the main
  wait was wrong: the imbalance before it was 300 ms.
- Iteration sent 22 GB, or 6 MB for each worker and round, moved caches included.
- The first rounds waited for tens of seconds while the input was being replicated over the same links.

## Speculation

A provisional total costs a second broadcast, so a root sends one only when a reduce is late. During the replication above, workers
speculated for 12 s each, and the trace shows the following exact maps several times shorter than an ordinary round. Once replication
was fixed, they speculated for 0.2 to 1.1 s of a job. Its own gain was not isolated. A second round of slack would need provisional
sums from a speculative round, and was not built.
