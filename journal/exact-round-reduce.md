# Exact reduces

**Problem.** A k-means round sums 2,000 rows of 257 longs (4 MB) from every worker, with each point counted once, while slices move
and reducers pause or die.

The totals have since moved to the roots: see [exact-round-sharding](exact-round-sharding.md).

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

## A level for each host

At 800 workers a group is four machines, so three quarters of every member's partial sum and total crossed the network. Since `49194e8`,
a host adds its members' sums first. By count, that cuts the traffic between machines from 6.25 tables a machine to one, each way. It adds
two hops within the host, whose bytes `networkBytes` includes. It ran on 400 real workers, but its own gain was not measured.

The middle level can receive overlapping sums after a failover, when it has already forwarded some. It then starts a new series, and
forwards everything again. A test of that found a stall in the rule that chose among overlapping sums. Taking the largest first
could prefer a paused reducer's sum to its substitute's, and no backup could fill the gap. The most recent one that adds a slice now wins.

## Bytes

| Change | Before | After |
|---|--:|--:|
| Widths in bits instead of bytes (barrier mode, 10 workers) | 923 MB | 851 MB |
| That, and no whole caches between machines (104 workers, `rotating`) | 15.6 GB | 10.0 GB |

The estimate for bit widths was 17%, and the gain 8%.

## Reduces beside replication

On 104 workers, the three seeding rounds take 0.6 s on a stored dataset, and took up to 10 s beside replication. With one chunk in flight
for each replica instead of eight, they took 4.2 and 2.0 s. Import took 11.8 and 11.0 s instead of 13.4 and 16.5 s, and a job of two rounds
18.5 and 17.2 s instead of 20.1 and 22.3 s. The runs with eight came first, and loopback was not measured.

## Speculation

A provisional total costs a second broadcast, so a root sends one only when a reduce is late. During the replication above, workers
speculated for 12 s each, and the trace shows the following exact maps several times shorter than an ordinary round. Once replication
was fixed, they speculated for 0.2 to 1.1 s of a job. It is now [off by default](straggler-mechanisms.md). A second round of slack would need provisional
sums from a speculative round, and was not built.
