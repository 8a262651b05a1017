# A useless or incomplete warm start failed its job

**Found by** two independent testers (models), as leads.

**Symptom.** An accepted PageRank failed if its warm start matched no vertex, or only ranks of 0. A warm start on the workers' disks gave `DATA_LOST` after a machine was removed.

**Cause.** It had the checks of a teleport vector and of the main input, although a run to a tolerance has the same result from any start.

**Fix.** A sum of 0 gives a cold start, which `warm-start.sum` in `job.json` shows. An import does not ask whether a lost disk held rows of the warm start. `--rounds` keeps both errors, since its result depends on the start.

**What remains.** A machine that is down but not removed still delays such a job, and a warm start beside `--teleport` or `--dataset` keeps the check of lost disks.

**Test.** `JobArgumentsTest.aWarmStartWithoutARankOfTheGraphStartsCold` and `LostShardScenarioTest.aWarmStartMayLackTheShardOfARemovedMachine` failed before.
