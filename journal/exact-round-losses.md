# What a loss costs an exact round

**Problem.** With one of eight workers killed every 4 s, oldest first, on four cores of a loaded machine, k-means (1 million points, k = 1,000) reached 7 of 30 rounds in 180 s.
A review had blamed the reduce, which every loss repeated. Each figure below is one run of that schedule, with a log line for each task.

## Each step

| Change | Rounds in 100 s | What the log then showed |
|---|--:|---|
| None | 3 | |
| Reducers remove only the lost worker's partials; result blocks, totals and backups are kept | 2 | At 7 of 23 losses, up to three survivors restarted their round. A joiner's first map took 3.7 s, and later ones 0.07 s. |
| Only a partition's two slots steal; a joiner first maps one slice for nobody | 6 | Rounds of 33 and 27 s. Each lost worker had already sent its sums, and the youngest worker needed 5.5 s to rebuild its share. |
| After two losses, sums outlive their sender | 10 | All 30 rounds in 160 s, verified, with 39 losses |

The final code ran twice more while a test suite shared its cores. One run was in its last round at the timeout of 180 s, in a second attempt whose cause was not logged.
The other took 167 s, without verification, and ended a round at least every 16 s. So the job progresses steadily, but has little margin on four cores.

**Wrong guess: the repeated reduce.** It matters for a large model, where each worker sent 15 to 115 MB again, but it was not what stopped this job. A round ended only
if the lost slices were rebuilt between two losses, and each loss took finished work with it.

The restarts came from thieves that held a partition through a repair. When its home was lost, the stolen slice went to the standby, and was inseparable from the thief's sums.

## Keeping a lost worker's sums

| Option | Outcome |
|---|---|
| Reducers keep them | Not built. The lost worker is itself the reducer of some shards, so these are gone. |
| Each worker sends its standbys their part | Not built. It needs a table for each of up to 16 standbys, and cannot protect sums that are already merged. |
| A keeper takes over, and tells the new owners what to skip | Not built. A joiner that misses the message deadlocks the round. |
| **A keeper contributes its copy as a backup, and so do the new owners** | Chosen. Nobody has to agree on anything: the root takes whichever backups fill its gap exactly. |

A greedy choice is not enough there, since one loss may need the rebuilt sums and the next the copy. The root backtracks, within each connected set of backups.
Copies start at the second loss within two rounds, so a single loss sends nothing more. In the simulator, eight workers with slow joiners and a loss every 1.1 s need 17 losses for a job
that had not ended after 200.

## Totals on 32 machines

Under `preemption`, two rounds at the share of `page` took 56 and 40 s instead of 21 and 15. The trace showed a second pass over all points in both, which no thief may share.
Slots 8 and 24 had left together. With two groups they were a whole column, and so the only holders of its totals, and a substitute from elsewhere was never asked for the next ones.
A root now has six candidates at least, and prefers a replica that is not leaving. That is tested in the simulator, and not yet measured on separate machines.

## Costs, and what remains

- A group reducer keeps its partials until the round ends: at most one more encoded table for a worker. Admission counts neither that nor the copies.
- A slice that was inherited cannot move in that round.
- On overloaded cores a round still takes about one interval between losses, because the next round needs the rebuild anyway. Copying labels too would halve it.
- Sums above 1/64 of the keeper's memory are not copied.
- No slice moves in a repeated round. One worker at half speed lengthened such a round by 18 s.
