# Sharded exact rounds

**Problem.** Every worker held all sums and derived the whole model from them, with six models and six tables in the worst case. At 768 dimensions, k was
limited to 21,845, and a checkpoint, a snapshot or `--init` had to fit in one block or message. The target is k = 50,000 on 250 workers of 4 threads.
Commit 8de555d6 holds the earlier design; see [exact-round-reduce](exact-round-reduce.md).

**Roofline.** A worker maps for 65 s in 21 rounds. In each it receives and forwards about 100 MB of updates, and sends and receives 15 to 115 MB of sums.
At 10 ms a MB and end, that is 66 core-seconds: 17 s on four threads, and the whole 66 s on one. The next round needs every update, so nothing hides them.

## Who holds the totals

The two levels of the reduce stayed, because the second carries only a group's share. Only the chosen option was built.

| Option | Why not |
|---|---|
| Totals on every worker, updated by all threads | No protocol change, but 0.4 to 1.2 GB on every worker at k = 65,536 |
| Absolute sums in every round | No state, but always 115 MB a worker, and a pass over all points |
| Totals on the group reducers | Replicas for free, but every group repeats the update, and a single group has no replica |
| Totals on the roots, rebuilt from labels at every change of owner | Roles leave slow workers in most rounds, and a user's mapper would lose its cache each time |
| Totals on the roots, published only after a replica has them | Another worker on the critical path, and a double fault still needs a fallback |
| **Totals on the roots, one replica in the background, and absolute sums if both are lost** | Chosen |

A total is kept encoded and immutable. That costs a decode and an encode in each round, and makes a repeated last round or a failover free of undo.
A job on the older contract runs through an adapter whose update is the total, so there is one reduce. Its replies are now absolute, and so larger if few rows change.

## Simulation at the target size

The production classes ran on 250 simulated workers with 48 slices each, with payloads at a thousandth of their size, a fair queue for each worker's
sends and a serial one for its receives. Map times fell from 1.1 s to 0.08 s a slice, 65 s in all, as in the prototype of the search. Seeding was left out.
"Slow" is three workers at a third of their speed, network included, drawn again every 30 s. A death is declared after 5 s, and a joiner follows after 60 s.
Each figure is one run, and runs with different schedules differ by about 3%. The harness is not in the repository.

| Seconds | 10 ms a MB in each direction | 5 ms |
|---|--:|--:|
| Healthy | 113 | 95 |
| Slow | 166 to 177 | 114 |
| Slow, with a barrier and no moves | | 233 |
| Slow, and a death every 40 s | 198 | 132 |
| Slow, and a notice every 40 s | | 114 |

So the target needs sockets on several threads. With slow workers, waiting is 42% of the time at 5 ms, where the goal is 10%.

| Change, by itself | Before | After |
|---|--:|--:|
| Timeouts of three times the span of a round's updates: healthy, 10 ms | 179 | 113 |
| The same, slow | 367 | 176 |
| A round's end estimated from whole tasks: slow, 5 ms | 120 | 118 |
| A minimum gain of 4% instead of 10% | 118 | 114 |
| Streaming in four batches of at most a third of the keys: 10 ms; 5 ms | 175; 120 | 176; 123 |
| Streaming once, after two thirds of the maps, at any density | 177; 114 | 166; 117 |

- **Wrong guess: the detector adapts by itself.** It ignores round trips above 2 s, and a probe waits behind megabytes. Busy workers were suspected, and their backups and
  repeated rounds loaded the links further. The "before" runs also sent each backup separately, which overstates that gain.
- **Wrong guess: streaming hides the sums.** Sparse tables are cheap to send anyway, and dense ones are sent twice. The critical path is the slow worker: its last
  tasks, its sums, and then its download of the updates. The remaining single batch, of at most three quarters of the keys, is within the noise.
  Commit 80d5b272 has the four batches.
- A group reducer holds a streamed partial until its sender has finished. Otherwise it would overlap the merged backups of a worker that pauses afterwards.
- The minimum gain is 6%. At 4% one simulator test saw slices oscillate, and at 10% another saw a recovered worker regain too few.

## Steals

The victim sends its bounds: about 0.5 KB a point, or 10 microseconds on both ends, where an unpruned map takes 130. Letting the victim keep the bounds
would leave it up to half of the work, in every round. The runtime measures a restored map relative to an ordinary one, because maps get 14 times cheaper during a job.

The first guess for that cost must be low, or no slice moves and nothing corrects it. On real processes, a joiner then took eight slices whose bounds it could not test, and
delayed a round of 2 s by 5 s. Now a thief takes one slice for each thread until it has measured one, and a joiner is assumed to rebuild.

## Joiners

A snapshot of two models takes longer than a late round, so a joiner that fetched one at a time might never catch up. The server appends the updates of the rounds that end meanwhile.
The simulator found that a grant which was still being encoded could reach the next worker in its thief's slot, so that two workers owned a slice.

## Planted bugs

Each of these fails a test in `ShardedReduceTest` or `ExactRoundSlotsTest`: the total is not added; no replica; combined sums stay in a repeated round; absolute sums
and changes share a reduce; a root uses another round's model; partials from before a loss are accepted; streamed partials are forwarded early, or kept after a loss;
slices move in a repeated round; a grant reaches a successor. The last two passed until they got tests of their own.

## Left to try

- A worker that gets its updates much later than its peers should hold no slices. That is about 0.5 s of each late round.
- A new grid starts without bounds, which costs an unpruned pass. Workers report that time, and the leader switches only after the old grid has lost as much.
- A suspected worker's slices are mapped as merged backups, and again once it is lost.
- One peer serves a whole snapshot, and each checkpoint stores the initial centroids again.
