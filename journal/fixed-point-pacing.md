# Fewer rounds, and what broke at 250 workers

## Problem

The first page-level runs of [the eager runtime](fixed-point-eager.md) took 35 rounds and 9 global rounds on 32 machines, where its kernels need 11 steps and one certificate in a model without delays.
A barrier took 67 steps, which flattered partial mode.

## Method

*Model* figures come from the production stage in the test harness, in virtual time, on a lifted graph of 32 million edges whose costs are scaled to the real share.
Work costs 5 ns an edge, a message 0.4 ms and a megabyte 10 ms, and the processors differ by up to a factor of 1.3. Each figure is one deterministic run, and the unit's kernels changed between series.

- **Large:** 16 workers of 2 threads in four groups, with the costs of 256 million edges each.
- **Small:** 32 one-thread workers in two groups, with the costs of 3.75 million edges each, and processors that differ by a factor of 2.

## Decisions

| Change | Model, before and after | Reason |
|---|---|---|
| A linear job's checkpoint waits 32 steps | With 64 workers, each of two checkpoints stopped the sweeps for 3.5 s of 39 | Takeovers start from backups. Only the loss of both holders needs a checkpoint. |
| Large shares go directly to their owners, and only hops use relays | Large: 22.2 s and 16 rounds; 17.8 s and 13. The second flush and a lower threshold for urgent frames are included. | A relay copies each value again, and combines only 40%. |
| Up to 24 hops a step, not 8 | With 4 threads: 26.0 s at 8, 24.5 at 16, 23.6 at 32 | A closed cycle needs about 70 hops, and a change waits for two. |
| Urgent frames from 1/32 of a lane's mean residual, not 1/8 | Large: 18.8 s; 17.8, at 32 hops | A slow vertex's residual returns 1 / (1 - damping) times. |
| Slow vertices are selected in the second task, not the fourth | Large: 19.0 s; 17.1 | |
| Hops are two round trips apart | Small, at 8 hops: no end after 8.6 s; 2.65 s. The former default of 4 took 3.0 s. | The slowest receiver had 32 frames queued on every link, and most cycles pass through it. The result no longer depends on the rate: 24 hops took 2.56 s. |
| A change above a quarter of a worker's mean residual is not paced | No effect in either model. `HandoverTest` in three groups: 1,074 ms; 965. | One heavy cycle otherwise waits for every hop. |
| Hops continue across a barrier's steps | Large: 13 steps and 19.8 s, beside 17.8 s in partial mode. With one worker 3x slow, 52.9 s with a checkpoint, beside 19.0 s in one group. | The baseline must have the same acceleration. |
| The first tasks start on three quarters of the contributions | Large, with a slow worker: 19.4 s; 19.1 | The model lacks the 12 s that the last first frames took on 250 machines. |

## 250 machines

ac3dc45d had the first five changes, apart from the earlier selection. It iterated for 218 s, with 36 rounds and 29,416 moves.

| Cause | Evidence | Change |
|---|---|---|
| A worker that gave units away before its first index got each back with its own outbox | 90 workers gave away up to 55 units in the first 6 s. Those that gave most were the ones without heartbeats later. | They share a second index. |
| Each message's status summed all 17,000 lists of every outbox | A third of the loop's samples in the harness at that unit count, even when summed once a task. The real loops used 77 s each. | One sum for each task, and none for a peer that gets no status |
| Saturated workers fell silent, and their groups excluded them | About nine exchanges of totals, of 10 s each | A takeover waits eight steps, and that doubles. |
| Half a lost step is within the noise of these machines | 155 workers gave units away, while 3 were slowed at a time | Two steps, from 2,048 units |

The last run with these changes, on 32 machines at c7c2d788, iterated for 40 s instead of 165 s. That includes all other changes since 6413e933. Its trace showed two more causes:

| Cause | Evidence | Change |
|---|---|---|
| Machines below the threshold of 1.8 set the pace | One ran its units 0.28 times a second against a median of 0.55, and had accepted ten more. The job took 19 rounds. | A slowdown above 1.35 counts once it has lost a step, and every offer uses the measured speeds. Large model with workers at 3, 1.75 and 1.5: 22.2 s; 20.6. Without them, no unit moves. |
| The estimate of a step omits flushes, and is noisy | A checkpoint came in round 15, and cost 4 s | It waits for 32 rounds, or for 128 estimated steps if the rounds stall. |

A recovery now also serves as the checkpoint that it has abandoned, and backups are exact below a tolerance of 5e-7. Neither was timed.

## Against the barrier

On four real one-core workers of a loaded machine, with 60 million `web` edges of a new seed, three alternating verified runs iterated for 2.51 s (2.40-5.02) in partial mode, and 2.75 s (2.65-2.77) with a barrier.
Both took 11 or 12 rounds. The slow run was the first after the warm-up, and the only one that moved units.
A second series took 2.55 s (2.19-3.96) and 2.69 s (2.61-3.20). With two of the four workers 3x slow, it took 5.31 s (4.16-5.57) and 7.15 s (6.98-7.62), where perfect balance would take 3.8 s.
Half of the workers are far more than the targets' 1%, so W1 and W2 remain unmeasured against this barrier.

## What failed

- **Skipping a hop with little input.** Below an eighth of a worker's mean residual, it raised the large model from 17.3 to 19.0 s.
- **Counting a checkpoint's interval only in rounds.** A lost frame leaves a residual in flight and no tasks, and only the checkpoint ends that stall. So time alone also starts one.
- **A hop rate from the bytes of a share.** It overloaded small shares on a slow network and starved them on a fast one.
- **Always fresh aggregates** saved half a step. They were not kept, because they cost 13 steps at damping 0.95.
- **Direct routes without a rule for congestion.** A sender that got no regular status never learned that the congestion had ended.

## What still stands in the way

- **Totals.** On 250 machines an exchange took about 10 s, or five steps, and every loss starts one. A worker that has handed over could drain its remainders and leave without it.
- **A unit on its standby** sends its own 17,000 sections in each flush. With one worker of 16 slow, the large model takes 16% longer, of which perfect balance explains 4%.
- **Small shares are bound by messages.** In the small model, they take 1.1 of 2.1 s, and a barrier is as fast. Needless moves add 19%, and two slow workers nearly double the time, because they still relay and receive.
- **High damping is bound by the latency of a hop.** At 0.995 and 1e-9, the model with 7 cores takes 18 s for 42 rounds and 6,500 hops. Seven workers on four loaded cores, of which one is replaced every 6.5 s,
  reached 228 rounds in 140 s and did not converge. Only a solve of the gathered slow vertices would need fewer hops.
- **Needless moves remain on small shares.** On `graph` without stragglers, 202 to 256 moves of 384 units occurred before the rule for lasting slowdowns. Their cause was not traced.
- **`HandoverTest` in three groups** takes 990 ms against 899, and 896 in one group. Each task costs 1 ms there, and the relays' extra delay costs two rounds.
- **A paused pair of holders, and cut links between two groups,** still stop a job until they return. They need a third holder and a second route.
