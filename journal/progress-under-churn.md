# Nothing may postpone repair, a job's start or a checkpoint without limit

- **Found by:** a reviewer (model) of the design, with stress scripts on real processes.
- **Symptom:** with one worker down and a join every second, nothing was repaired for 25 s and no job started. A second lost disk then destroyed a stored dataset.
  With a worker replaced every 6.5 s, PageRank restarted every 13 s and never reached its 15 s checkpoint.

## Conditions examined

| Condition | Postponed | Bounded before? | Now |
|---|---|---|---|
| `isSettling()` in the repair scan | Second and third copies | No | Removed |
| `isSettling()` in the scheduler | Starts and restarts of stages | No | Registrations less than 2 s apart share one wait of 5 s. |
| Each scan queued the blocks in table order | Every block behind copies that keep timing out, as across a broken link | No | Order by safe copies plus failed attempts; a block tries every target before it repeats one. |
| A new attempt reset the checkpoint timer | Graph checkpoints | No | Each attempt and each lost worker halves the first delay. Later delays equal the time since the fault. |
| A takeover abandoned a snapshot, after it had reset the timer | Graph checkpoints | No | It is repeated at once. |
| The restart for returned workers discarded the running round | Exact rounds, seeding, point imports | No | From the third attempt on, it needs a checkpoint of that attempt. |
| The interval of `CheckpointCommitter` | Exact rounds | Yes: the first round commits at once, later ones within 5 s | Unchanged |
| `awaitsFinalSnapshot`, and the backoff of final snapshots | Graph checkpoints | Yes: only while the estimate falls within two steps of the tolerance; 64 exchanges | Unchanged |
| Background replication yields to tasks | The import's second copy, and so the first commit | Yes: 14 s | Unchanged |
| The delay after completion | Third copies | Yes: 2 s for each job | Unchanged |
| `healthyVersion` | The scan | Yes: set only by a scan that finds nothing | Unchanged |
| Timeouts under overload | The detection of a failure | Yes: 60 s | Unchanged |
| A worker's queue of four repair downloads | Copies to it | Yes: in order, with timeouts of 10 and 60 s | Unchanged |
| Full disks | Third copies | No, deliberately: [they yield to second copies](bugs/third-copies-block-repair.md) | Unchanged |
| A fixed round count | Checkpoints | No: it has none | Unchanged, see below |

## Options

- **Checkpoint timer that spans attempts.** Not built. With restarts at a divisor of the interval, every checkpoint would fall at the start of an attempt and save nothing.
- **A checkpoint at the start of each later attempt.** Not built, for the same reason.
- **Halving, then doubling.** Chosen. One fault costs about one more checkpoint, and it needs no second threshold.
- **Checkpoints for `--rounds`.** Not built at first, because a custom job's `decodeResult` need not restore its values exactly. Such jobs [now have them](bugs/fixed-rounds-repeat-work.md).
  Such a job still starts again after each lost worker.

## A wrong guess

Ordering by failed attempts alone still failed the test. An unreachable target always had a free slot, so it took exactly the blocks that others could have copied,
and their attempt counts grew fastest. Rotating the targets fixed that.

## Results

One run each, on four cores that also ran other work.

| Stress script | Before | After |
|---|---|---|
| A lost disk, with a join every second | No repair in 25 s, no job, dataset lost | Repair in 1.5 s, the job completes, dataset intact |
| A replaced worker every 6.5 s | No progress in 170 s | Complete in 58 s, after 7 kills |

- **Cost, not measured:** while a whole cluster restarts, the first workers now copy blocks whose other holder is seconds away. Those copies are surplus.
- **Tests:** `WorkerChurnScenarioTest` and `CheckpointProgressTest`. All six failed before.

## The rules of repair and of surplus copies

A copy is **safe** if it is readable and its worker is up and not draining. The leader gives every block safe copies in two failure domains, and a third to results, or to all blocks with `--copies 3`.
It visits only the blocks whose holders have changed, and waits for no job and no joining worker.

| Rule | Value |
|---|---|
| Order | Fewest safe copies first, where each failed attempt counts as a copy. Equal blocks are shuffled. |
| Target | A random worker in another failure domain, with at most four transfers at a time |
| Source | A safe holder before a draining one |
| A copy fails, or has no target | It is retried every second. |
| A holder has announced a restart | Its copy counts for 15 s, if the block has a safe one. |
| A draining worker is safe to stop | It is in no running attempt, and each of its blocks has two safe copies. |

Copies beyond two stay until a running job cannot write a block, or no disk has space for a missing second copy. Then results get no third copy, and the workers with the least free space delete surplus copies, last those that a running iteration maps:

1. The leader commits that the copy no longer counts.
2. Its worker asks holders in two failure domains to verify their copies on disk. From then on it confirms its own copy to no other worker.
3. It deletes the copy if both confirm within 30 s. Otherwise the copy stays, and counts again when the block lacks one.

If a blocked job's workers have no surplus copy, the leader first copies their blocks to emptier disks in other failure domains, as long as each target keeps more free space than its source. A disk that would stay in its reserve without any block is no source.

A mapped file keeps its space after its deletion. So a job that maps one, and is still blocked after 35 s, is suspended, and resumes from its checkpoint.

A job holds an uploaded file until the last stage that reads it has finished, and its attachments until it fails or its result is exported.

## Long k-means rounds

`ChurnSimulationTest.kMeansWithLongRoundsCompletes` loses one of about twelve workers every 4.5 s, and a round takes 5 s. It committed no round for minutes.

**Wrong guess: that a loss discards the survivors' maps.** They already sent their encoded sums again. Traces of the simulation showed two other causes.

| Cause | Evidence | Change |
|---|---|---|
| Each backup took one task for each shard, again after every loss. Those tasks overflow to the I/O threads, which also decode assignments. A late worker was suspected, which caused more backups. | 16,504 such tasks, which took 7.8 s on average and up to 89 s | Small additions share a task: 2,408 tasks of 0.3 s. |
| A hint named the slot of a joiner that has a model. A later joiner got that hint with its snapshot, but had not seen the slot's loss, so it chose other reducers. Only the late timeout then forwards a sum. That was a quarter of the round's age, and every loss restarted it. | Rounds of 72 to 125 s in which nobody had work | The hint names the binding. The timeout follows the longest period without a loss. |

Simulated seconds of the job:

| Seed | 8 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Before | Over 480 | Not run | Not run | Not run | Not run |
| Shared tasks | 206 | 296 | 151 | 409 | 368 |
| And both changes of the routes | 214 | 176 | 158 | 322 | 186 |

Other changes then shifted seed 4, and it failed. Its last round had no end for 70 s: two roots had published different hints, so the senders chose different reducers.
The fallback to the default reducers needs five timeouts without a message, and each loss came sooner. Every message now carries its sender's hints, and both sides adopt the union.
The five seeds then took 236, 227, 157, 412 and 180 s, and seven more took 132 to 304 s.

**Open.** In the failed run, both copies of a partition were lost, and the new point import took 13 attempts and 64 s, because each death before its layout commit restarts it.
A third holder that had stolen from a lost home mapped all of its slices again, [until only two slots could steal](exact-round-losses.md).
