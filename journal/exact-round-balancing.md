# Balancing exact rounds down to single slices

**Problem.** With the [second design](exact-round-reassignment.md#second-design-forecasts), k-means on `box` waited 0.11 of the time without
stragglers and 0.17 under `rotating`, against a target of 0.05.

**Choice.** Keep the handover of offer, request and grant, and replace its policy (`b1d3388`, `9b9bc09`, `371c626`). The target is still missed.

Unless stated, figures are single runs on a host whose load average was 25 to 75, so they locate waits but do not establish small gains in time.
All runs have k = 2,000 and 30 rounds, and times are iterate seconds. Inertia was equal in all runs on one input.

## Where the time went

12 pinned workers, a stored dataset of 5 million points. Idle seconds of the mean worker are split into **gaps** between its maps, the **tail** until
the round's last map ends, and the **reduce** after that.

| Schedule | Design | Heap pages | Seconds | Wait | Gaps | Tail | Reduce |
|---|---|---|--:|--:|--:|--:|--:|
| none | Second | Touched by an earlier job | 27.6 | 0.094 | 0.13 | 1.62 | 0.53 |
| none | `b1d3388` | Pre-touched | 22.8 | 0.044 | 0.06 | 0.24 | 0.43 |
| `rotating` | Second | New | 39.9 | 0.215 | 3.73 | 2.75 | 1.60 |
| `rotating` | Second, two profiled runs | New | 34.1, 36.6 | 0.131, 0.176 | | | |
| `rotating` | First draft, profiled | New | 34.3 | 0.145 | 0.81 | 2.26 | 1.53 |
| `rotating` | First draft | Pre-touched | 29.9 | 0.092 | 0.47 | 1.13 | 0.69 |
| `rotating` | `b1d3388` | Pre-touched | 29.1 | 0.093 | 0.28 | 1.37 | 0.72 |
| `rotating` | Between that and `9b9bc09`, profiled | Pre-touched | 30.3 | 0.076 | 0.37 | 1.01 | 0.83 |

The 39.9 s run spent 2.4 s of its gaps loading the dataset. Map time differed by 3 s between the first two rows, so only about 1.8 s of their
difference is the design's.

| Cause | Evidence | Change |
|---|---|---|
| Lags under the threshold | Without stragglers, a third of the rounds ended with one worker 50 to 110 ms late | No threshold while a peer has recently exceeded it. Equal workers still move nothing. |
| A thief answered one offer at a time | Idle thieves waited 100 to 260 ms for a straggler's grant | It answers all at once, and reserves the time |
| Planning from the first forecasts | A recovered straggler sends its forecast first. Each of 16 peers then balanced with it alone, and it got about 120 slices that could not move again. One round lost 540 ms. | A peer without a forecast counts as equal to the victim |
| A straggler kept a slice worth less than its own time for it | It started 70 ms slices that a thief ends in 20 ms | The lag is compared with the thief's time |
| The grant repeated the offer's timing check | 3,110 of 4,958 grants were empty | 346 of 3,086 without that check |
| The event loop ran between two maps | About 60 µs a slice, or 0.012 of the wait fraction | A thread gets its next map early, until 24 slices remain. On a pinned core, this saves no CPU time. |

## Collections

In a JVM's first full job, young collections took 40 to 170 ms, nearly all of it system time: promotion touches new pages, at about 4 ms for each MB on
this virtual machine. One such collection near a reduce stalls every worker. With `-XX:+AlwaysPreTouch`, nine in ten took under 20 ms. That option stays off,
because it helps only the first job and makes 768 MiB resident on an idle worker. `-XX:SurvivorRatio=3` left the long collections.

## Rebuilds need a larger lag

The first version used one rule for all moves. That was a wrong guess: between hosts it was slower than the second design in simulation, because
members rebuilt slices for lags that then vanished.

Virtual seconds, means of six seeds: 24 members, 22 rounds, 128 slices of 8 ms. Speeds vary by up to 1.6x about every 250 ms, and two rotating members are 3x slow.

| Lag required for a grant | Whole caches | Every rebuild 35 ms |
|---|--:|--:|
| Second design | 19.7 | 22.1 |
| One slice, as in `b1d3388` | 19.2 | 26.3 |
| And a quarter of the remaining time | 19.3 | 23.2 |

In the next table a rebuild takes 14 to 35 ms, by the age of the cache, and a map of an absolute round takes 35 ms. The **overhead** is the share of a stolen slice's
time that the move adds.

| Lag required, beyond one slice | Whole caches | Labels only |
|---|--:|--:|
| Second design | 25.4 | 27.6 |
| Overhead x the round's remaining time | 24.8 | 27.0 |
| Overhead x the thief's remaining time | 24.8 | 26.6 |
| **Twice that** | 24.8 | 26.4 |

With whole caches, grant size, lookahead, the averaging window and the queue order each changed the time by under 0.5%.

## Results

32 workers on four virtual machines, a stored dataset of 10 million points, `rotating`. The clusters ran in the order of the rows.

| Design | First job of the JVMs | Later jobs | Their wait | Their reassignments | Rebuild seconds, last job |
|---|--:|---|---|---|--:|
| `9b9bc09` | 44.5 | 29.6 | 0.146 | 10,200 | 2.8 |
| Second | 46.5 | 32.0, 29.9 | 0.223, 0.184 | 5,200, 5,400 | 2.9 |
| `9b9bc09` | 44.6 | 30.2, 28.1 | 0.138, 0.148 | 10,800, 11,200 | 2.9 |

With `--local` on 12 cores and 2 million points, alternating: 11.7, 11.1 and 12.3 s, against 12.3, 11.8 and 12.4 s. The labels were identical.

On `box` at `9b9bc09`, from input files and with pre-touched heaps, the wait fraction was 0.080 under `persistent`, 0.079 under `rotating` and 0.108 under `crash`.

`371c626` makes a straggler keep the slices of the partitions that it is pushing. The first full round then idled for 1.35 and 0.16 s, against 1.55 and 0.28 s.
That gain is within the noise.

## Moves without injected stragglers

A job without injected stragglers makes thousands of reassignments, which were suspected of costing time. On one machine they gain time.
Commit e725bdc, 12 pinned workers, 3.75 million points, alternating runs with identical labels. Seconds from the first read to the last model update:

| | Default | `reassignment=false` |
|---|---|---|
| Time | 22.5, 20.3, 20.6 | 23.9, 23.5, 21.8 |
| A worker's maps | 19.4, 18.3, 18.4 | 17.6, 17.8, 17.0 |
| The rest | 3.1, 2.0, 2.2 | 6.3, 5.7, 4.8 |
| Reassignments | 2,926, 2,204, 1,947 | 0 |

The moves add about 1.2 s to the maps and remove about 3.1 s of waiting. Builds at idle priority made the virtual CPUs unequal, which favors
reassignment. Neither equal cores nor several hosts were measured, and the policy is unchanged.

## What remains

- On `box`, seeding and the first full round account for a quarter to a half of the wait, because few replicas exist yet.
- A later round waits about 20 ms in its tail and 20 ms in its reduce. One in which the stragglers change waits about 100 ms.
- Between hosts the reduce takes 30 to 60 ms, and rebuilds take a tenth of the time.
- The event loop uses a tenth of a pinned core. The old policy's scans were the suspected cause, but replacing them saved almost nothing. The cost is spread over
  system calls, message parsing and code that C2 never compiles.

## Rejected on estimates

| Design | Why it was not built |
|---|---|
| Speculation during the reduce | A second reduce and model update cost about 20 ms of CPU time, to hide about 25 ms |
| Partial sums in instalments | Saves about 5 ms of the last member's encoding and sending, and costs every member 2 to 3 ms |
| Grants without an offer | Thieves decline 20 to 40% of the offers, and each would have overloaded one |
| Weights for single slices | A slice's relative duration hardly predicts its next one: correlations were 0.13 at most |
