# A test at the least memory that admits a job

Admission is only tested at its edge, on real processes: the simulator has no heap. `LeastMemoryTest` draws a job from a seed, finds that edge, and runs the job there twice, the second time with a killed worker.

| Finding the edge | Why not |
|---|---|
| Compute it with admission's formula | The test would share the formula's mistakes. |
| Bisect | About six cluster starts and imports a seed. |
| **Start at the smallest worker, and grow by the ratio that each refusal states** | Chosen. It mostly takes two to four starts, and the last is the first run. |

Seeds 0 to 11 ran on four cores of a loaded machine. No accepted job ran out of memory or gave a wrong answer in the last run of each.

- Before the graph's admission counted each worker's share, a `wcc` job ran out of memory after the kill.
- Seeds 4, 8 and 11 failed, because [a hub's import](bugs/hub-refused-without-counts.md) was refused after an `OutOfMemoryError` instead of with its counts.
- I first allowed small workers the documented excess of 55 MiB. They used 35 to 101 MiB more than their option, the most with 8 threads, so the test allows 128 below 560 MiB.
  Their heap may take all but 48 MiB, which the JVM's own memory exceeds. At the default scale every seed has such workers; `-Dmemory.scale` for larger ones has not been run.

## Later seeds

Of seeds 100 to 113, four failed at ced74f7a. Seeds 100, 104 and 110 pass since [the smallest workers count their idle heap](worker-memory.md#the-smallest-workers) and hubs are counted first, as do 4, 8 and 11. Seed 109 showed that [points had no room for a loss](bugs/points-leave-no-room-for-a-loss.md).
Of seeds 200 to 204 at 7e7a65c3, 202 failed with a hub on `96m`.
Of seeds 205 to 209, with 0cf38633's changes, 206 failed: an import without a hub ran out of memory in `build` on `104m` with three threads, and was refused without counts. Its cause was not examined. Seed 109 passes.
A seed took 3.9 core-minutes on average in 22 runs, so 200 need about 13 core-hours.
