# Partial faults and the page-level share on separate machines

## Questions

One machine hides the cost of bytes, has no real links to slow or cut, and cannot give a worker the share of `page`. So:

1. With the present memory accounting, is the share of `page` still admitted, and where does its time go, with and without preemptions? 32 workers of 4 cores are the fewest with several groups and five pools.
2. What does each change gain at that share, in alternating runs on the same machines?
3. Does a slow link, repeated pauses or a cut between two failure domains cost more than the loss of the machines that it touches?
4. How long does the night take at full size, with and without preemptions?

[The time table](page-time-table.md#fourth-run) answers the last one.

## The share of `page` on 32 machines

First nights under `rotating` with seed 41, once each. Ranks and labels verified, and the means were not checked. Only the rows of one processor share their machines.

| Processors | Commit | Graph import | Iteration | k-means | Its compute threads, core-seconds | Night |
|---|---|--:|--:|--:|--:|--:|
| Family 25, VNNI, noisy hosts | a15f75d7 | 57.9 | 52.0 | 246.6 | 574 | 362.5 |
| | 80d823b8 | 48.9 | 66.7 | 226.4 | 552 | 344.7 |
| Family 25, only AVX2 | a15f75d7 | 36.8 | 31.5 | 188.4 | 570 | 259.2 |
| | 573522aa | 31.4 | 27.7 | 168.4 | 464 | 230.7 |
| | 93d4387c, only PageRank | 34.3 | 31.4 | | | |

So the memory accounting admits the share, at no visible cost. The two new builds differ as much as either does from a15f75d7, so one run shows no gain for PageRank.

- At 80d823b8, one machine ran about nine times slower and opened its units 31 s late, and PageRank took 31 rounds instead of 16 to 18.
- Under preemption, k-means took 235 s at 573522aa, because two lost workers were [a whole column](exact-round-losses.md).
- At 93d4387c, three preemptions with 12 s of notice raised the iteration from 31.4 to 35.0 s, on warm JVMs.

## Partial faults on 125 machines

125 workers of one core and three coordinators at 573522aa, with only AVX2, 2 ms apart, and without injected stragglers. [Scaling](../docs/scaling.md#partial-faults) has the times.
A slow link, the pauses or the cut began 5 to 10 s after the submission. The leader was paused for 10 s, from 7 s into k-means' cut. All machines that lost power were in one failure domain.

- **No run had the same machines killed instead.** The undisturbed job is the reference, which should be the stricter one: the slow link and the pauses cost at most 1.17 times its time, and the cut 20 and 36 s more.
- During the cut, the rule for slow workers excluded single workers of both sides, so PageRank needed three attempts and k-means two. It also excluded the root of a cold point import for 3 s, and on 32 machines a joiner for 5 s.
  8cb3cc14 addresses all three, and the cut has not run on separate machines since. On 250 machines, that commit excluded nobody under `rotating`, and one worker for 6 s under preemption.
- k-means took 60.9 and 52.3 s as the first and second job at 9d369297, and 65.7 and 52.3 s at 573522aa. Workers waited for 24 and 20%, against 25 and 17%.

The three clusters cost 61, 106 and 436 core-hours.
