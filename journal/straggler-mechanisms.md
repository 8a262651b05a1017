# Which mechanism absorbs stragglers

## Problem

Partial mode has two mechanisms: slack (bounded staleness or speculation) and reassignment. Both were on by default at first.
This entry collects the evidence for each. [Performance](../docs/performance.md) has the commands and hardware.

## Each alone

Iterate seconds on 24 workers, two of them 3x slow.

| Job | Conditions | Barrier | Slack only | Reassignment only | Both |
|---|---|--:|--:|--:|--:|
| k-means, `rotating` | [Simulated](exact-round-reassignment.md), where slack cannot gain | 34.8 | 35.3 | 13.8 | 13.8 |
| k-means, `rotating` | `box`, f5ff07a, one run | 133.5 | | | 82.3 |
| PageRank, `persistent` | [Noisy host](fixed-point-reassignment.md); barrier on an earlier commit | 1.62 | 1.86, 1.88 | 1.11, 1.64 | 1.59, 1.10 |
| PageRank, `rotating` | `box`, f5ff07a, one run | 1.46 | | | 1.94 |
| PageRank, `rotating` | `graph`, 2a18fb4, three runs | 7.84, 8.37, 7.98 | | | 6.70, 9.27, 6.58 |

For k-means, reassignment explains the whole simulated gain. No run shows a gain from speculation alone.

For PageRank, the three partial runs on `graph` moved 0, 29 and 25 partitions, and took 22, 33 and 21 rounds. The run that moved nothing
was within 2% of the best, and one that moved partitions lost to the barrier. Reassignment has no demonstrated gain under `rotating`,
where a straggler lasts 5 s, about as long as the job. All three barrier runs needed a second global round, which accounts for an unknown
part of their loss.

So few runs could not justify a change of the defaults. The next experiment is `graph` with `--tuning reassignment=false`
under both `rotating` and `persistent`.

## The default for k-means

Iterate seconds of adjacent runs, under the [conditions of the reassignment entry](exact-round-reassignment.md#second-design-forecasts):

| Conditions | Reassignment only | With speculation |
|---|---|---|
| Loopback, `rotating`, speculation first | 19.9, 22.1 | 22.8, 21.9 |
| The same on a busier host, speculation second | 29.3, 28.8, 30.1 | 29.1, 29.4, 31.6 |
| Loopback, 9.5 s pause, two pairs in each order | 24.9, 22.4, 24.6, 22.6 | 26.7, 22.6, 23.5, 22.5 |
| 104 workers on 13 machines, `rotating` | 24.4 | 24.6 |

Speculation gains nothing beside reassignment, and needs a model and a table more, so it is off since `8b790e6`. The waits that
remain are shorter than a provisional total's broadcast and validation. Without reassignment it took 58.4 and 49.3 s, against 55.6 and
59.6 s for the barrier, so the switch stays. It lowered the wait fraction there from 0.58 to 0.44, far more than the time.

The earlier [large lead of reassignment alone](real-machines.md) was probably JIT compilation, which made a JVM's first run up to
two thirds slower.

## On separate machines

`docs/scaling.md` at 637f048 compares all four settings under seven conditions. It confirmed the default for k-means. For PageRank
it showed that reassignment fired on healthy machines; see [the lag on several hosts](fixed-point-reassignment.md#the-lag-on-several-hosts).
The repeat of the `pause` row with that fix is unusable: it submitted six jobs while a machine with input shards was still paused, and they were refused.

## Wrong guesses

- **Stragglers triple a barrier run.** Under `rotating`, iteration slowed by 1.57x for k-means and 1.70x on `graph`, so no mechanism could have
  reached a ratio of 2.5. A worker that is 3x slow for 5 s loses only 3.3 s, and the early k-means rounds on `box` take longer than that.
  With shorter rounds (1.5 million points, 12 workers, a loaded machine), barrier against partial was 33.5/18.2, 33.3/18.1 and 38.1/17.1 s.
  Barrier mode under `persistent` was not run on `box` at f5ff07a.
- **A pinned vCPU is a core.** Lost capacity should cost 6%, yet `persistent` was 3% faster than no stragglers, and map time a worker was
  69.4 s under `rotating` against 70.7 s without. Either the noise is that large, or a stopped worker's vCPU speeds up its sibling thread.
- **A healthy cluster moves nothing.** k-means on `box` reported 4,252 reassignments without stragglers, and 4,268 under `rotating`.
  It sent 8.4 GB where barrier mode sent 2.5 GB. On loopback that still paid: the wait fraction fell from 0.20 to 0.09, and iteration from
  85.1 to 78.8 s. PageRank moved nothing in its four runs without stragglers.
- **A `box` nightly takes under a minute.** With AVX2 it takes 83 s, and six configurations with warm-up and verification take 12 minutes.
  They ran once.
