# The eager runtime on separate machines

## Question

On one machine, a message costs microseconds and every worker has the same speed. At the brief's share of 3.75 million edges a worker, the model says that the eager
runtime is bound by messages, and that delay adds steps. Neither can be seen over loopback. So:

1. Is eager iteration faster than 9d369297's on separate one-core machines, and is a barrier at least twice as slow under rotating stragglers?
2. Does the import in tasks, which stores and fetches its pieces, lose there what it gains on one machine?
3. Which flush rate and group size suit a real network?
4. What share of k-means does a worker spend waiting, now that sums are sharded and steals are cheap?

Fifty workers are the fewest that give two groups at the default size, and two stragglers that are a small share. One coordinator suffices, since it is off the data path.

## Method

`bin/benchmark machines` on 50 virtual one-core machines with AVX-512 VNNI, 2 ms apart, with 3.75 million edges or 625,000 points each. Every figure is one run on warm JVMs,
unless it shows a range, and the builds ran one after the other on the same machines. Every completed result was verified. It cost 20 core-hours.

## Results

Seconds under `rotating`:

| | 9d369297 | 19b5d785: the first eager build | df382f25: paced messages |
|---|--:|--:|--:|
| Crawl order: import | 3.0 | 3.1-4.7 | 3.2 |
| Crawl order: iterate | 6.9 | 12.4-13.9 | 6.2 |
| The same with a barrier | | 22.1 | |
| Hashed ids: import | 9.7 | 10.9-13.8 | 13.7 |
| Hashed ids: iterate | 5.3 | 22.1-24.7 | 13.7 |
| k-means: iterate; `waitFraction` | 46.5; 0.35 | 44.9; 0.30 | |

The two eager builds were measured before their rebase: they are 93383feb and the commit "Pace messages by their receivers", without the commits that were rebased below them.

Iteration in crawl order. The first build ran under `rotating`, and the second without stragglers:

| Tuning | First: seconds | Messages | Moves | Second: seconds | Messages | Moves |
|---|--:|--:|--:|--:|--:|--:|
| Default | 12.4 | 1,212,000 | 3,837 | 7.0-7.8 | 227,000 | 1,058-1,213 |
| `reassignment=false` | 9.5 | 1,009,000 | 0 | 6.5 | 200,000 | 0 |
| `hops-per-step=2`; `=4` | 10.8 | 818,000 | 3,661 | 7.2 | 218,000 | 1,373 |
| `flushes-per-step=1`; with 4 hops | 11.5 | 1,108,000 | 3,679 | 4.9 | 164,000 | 1,398 |
| `group-size=7`; `=10` | 12.4 | 1,045,000 | 5,086 | 5.6 | 190,000 | 1,317 |

## Answers

1. **Not yet.** The first build took twice the release's time, and four times with hashed ids. A message costs about 0.4 ms of the core whatever its size, and a worker sent 24,000.
   With a fifth of the messages, crawl order is level with the release, and hashed ids still take 2.6 times as long. The barrier was 1.6 to 1.8 times as slow as the first build,
   but only because it is slow itself: 61 steps and 16.9 s without stragglers.
2. **With hashed ids, yes.** It sends 40 bytes an edge against 25, and each of its eight label phases takes 0.3 s for under 0.1 s of work.
3. One flush a step was fastest in the second build, in one run. The default's own runs range from 6.2 to 7.8 s, so the other differences are within the noise.
4. 30%, against the release's 35% and a target of 10%. At k = 2,000 a stolen slice does not carry its bounds.

## Wrong guesses

- **Loopback would rank the designs.** There, eager iteration equalled the lockstep runtime, and nothing showed the cost of a million messages.
- **Moves would help.** Turning them off was faster in both builds, even under stragglers in the first. Without any straggler, the second still moved more than 1,000 units, for 40% of its bytes.
