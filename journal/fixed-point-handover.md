# Moving partitions without losing rounds

[A later entry](fixed-point-move-cost.md) revises the handover and the rules for a move.

## Problem

On `graph` under `rotating`, partial mode iterated for 8.9 s and the barrier for 8.4 s. Traces of 12 workers with
300 million edges ranked the causes:

| Cause | Size |
|---|---|
| Extra rounds | 20 to 25 instead of 15; 2.3 s of rounds a worker instead of 1.7 s |
| A new owner waits for a replica that import has not yet stored | 0.5 to 1 s, in two of four traces |
| The view change itself | About 0.35 s, and the round in progress was discarded |

The bulk of a web graph's error shrinks fourfold a round. An input that is one round old therefore has four times the error, and a
round with a quarter of such inputs gains little more than half as much.

## Simulation

The production stage ran in virtual time on 24 workers, with 12 million edges charged as 600 million. Each worker's speed was drawn
again every 450 ms: 1.45x slower with probability 0.3, times a log deviation of 0.13. Two workers became 3x slow after about 0.7 s. Cells are
the mean milliseconds and the range of rounds of four seeds.

| Design | No straggler | Stragglers |
|---|---|---|
| Barrier | 2,721; 16 | 4,708; 16 |
| Moves from a slowdown of 1.5, staleness 4 | 3,336; 25-29 | 3,796; 25-31 |
| The same without staleness | 3,524; 19-29 | 3,842; 19-24 |
| Also, a view change never cancels decoding | 3,412; 16-29 | 3,901; 18-23 |
| That, and a moved partition keeps all of its state | 3,340; 16-24 | 4,033; 20-26 |
| That, and it instead completes the interrupted round | 3,249; 16-22 | 3,470; 17-19 |
| Both | 3,281; 16-25 | 3,506; 17-19 |
| **Completes the round; only time beyond 1.5 balanced rounds counts as delay (5758221)** | 2,718; 16 | 3,331; 17-22 |
| The same with half the required delay | 3,057; 16-22 | 3,576; 17-23 |

The three rows before the bold one were experiments that shared memory between workers and did not charge for the completed sweeps.
They were not committed. With the later [prediction of cycles](pagerank-sweeps.md), 10 of 12 runs with a move took the 17 rounds of a run without.

## Wrong guesses

- **A move costs rounds because it loses the extrapolation state.** Keeping that state gained nothing. The cost was the one round that
  the moved partitions missed, so a handover now carries their inputs and nothing more.
- **Fine balancing can absorb the noise of vCPUs.** A healthy barrier run waits a third of the time. But a worker's speed changes within a
  few rounds, and a change costs one, so every eager rule lost.
- **Garbage collection is that noise.** During iteration, a worker had two pauses of about 5 ms.
- **New owners must prepare in the background.** A worker usually loads one or two partitions, mostly while it would wait anyway. It was enough to
  plan only moves to holders that report the replica. Pushing every graph replica before its fsync showed no gain in three noisy pairs
  (5.1 against 5.0 s), and was not committed.
- **Any sweep shows a worker's speed.** Sparse rounds gave healthy workers a capacity of 0.15, and 46 to 67 partitions moved. Only full sweeps count now.
- **Spare capacity is free.** A recovered or slow worker that loaded several partitions held up all others for up to 0.6 s. A change for a
  straggler gives a worker at most one more than an even share, and a slow worker none.

## One machine

Iterate seconds with 300 million edges, in alternating runs that were certified but not compared with a reference. A separate script
stopped the slow workers, and other load shared the physical cores.

| Conditions | Barrier | Default | Its rounds | Moved | Its `waitFraction` |
|---|---|---|---|--:|--:|
| 24 workers, no straggler, just after d806b64 | | 1.98, 1.94, 1.87 | 16 | 0 | 0.31 |
| `rotating` | 4.87, 4.12, 3.84 | 2.33, 2.32, 2.32 | 15-16 | 0 | 0.41 |
| `persistent` | 4.06, 3.79, 3.61 | 2.19, 1.97, 1.89 | 15-16 | 0 | 0.35 |
| 12 workers, `rotating`, saturated host, a16eb9a | 8.23, 7.86, 6.74 | 6.17, 7.93, 5.45 | 15-18 | 17-59 | 0.43 |
| The same series, eda69d3 | | 10.57, 4.47, 6.94 | 19-36 | 14-66 | 0.39 |

Nothing moved on 24 workers: import had already given the slow workers fewer partitions, and those jobs were short. A persistent straggler is then
nearly free, yet barrier over partial is only 1.9, because stragglers only double a barrier run. A ratio of 2.5 would need partial mode with
stragglers to beat a healthy cluster by a fifth.

## Separate machines

Machines of 8 vCPUs with 8 workers each, and 3.75 million edges a worker. Iterate seconds of alternating runs; the results were certified,
but not compared with a reference.

| Workers, `rotating`, just after 5758221 | Barrier | No staleness | Staleness 4 | Moved |
|--:|---|---|---|--:|
| 72, in the grid | 4.2, 3.1, 2.4, 3.4 | 3.6, 4.6, 3.4, 2.2 | 5.5, 3.0, 4.3, 2.4 | 142-399 |
| 24 | 2.7, 1.8, 2.4 | 1.8, 2.7, 1.8 | | 48-126 |

Whole machines ran at half speed, and a job changed its view up to seven times. Commits a16eb9a and d806b64 added the following together, so
their separate gains are not known: more required delay on several hosts and after a change, a saving that is judged at all measured speeds,
and relays that are compared within their group.

| 24 workers, d806b64 | Barrier | Default | Moved |
|---|---|---|--:|
| No straggler | 1.46, 1.03, 1.49, 1.30 | 1.32, 1.01, 1.28, 1.23 | 0 |
| `rotating` | 2.19, 1.73, 1.80, 2.14 | 1.93, 1.70, 1.49, 1.31 | 0-14 |
| `fifth-slow` | 2.08, 2.04, 1.87, 1.74 | 2.19, 1.48, 1.73, 1.95 | 4-81 |
| `one-10x` | 6.55, 7.08, 5.85 | 1.77, 1.53, 1.93 | 0-12 |

Without a straggler both modes run the same rounds, so that row's difference is noise. Import gives a slow worker fewer partitions, which
explains most of the last row. The grid was not run again. It keeps a staleness of 4, because the runs above do not separate the settings, and
800 workers had taken 6.3 s with it against the barrier's 8.0 s.

## After a crash

One job iterated for 17.7 s, with rounds that were several times slower after the crash. The likely cause is the residual estimate from before
it, against which nearly every output was tracked as a cycle. Discarding the estimates took three simulated jobs from 2.2-3.4 to 1.7-2.2 CPU seconds.

That workload has 150 million edges on 12 workers, on a loaded host and nearly cold JVMs. After d806b64, two verified runs each took 8.3 and 7.0 s
under `crash`, 4.6 and 3.4 s under `pause`, and 4.1 and 3.1 s under `rotating`.

Partitions that are lost before the first checkpoint still start from their initial values, and the job takes 23 to 33 rounds instead of 17. An
earlier standby copy was not built: by estimate it costs every job the bytes of several rounds, and saves the rare failed one at most its own length.
