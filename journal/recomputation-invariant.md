# A recomputation never leaves a job worse off than waiting would

**Problem.** Three seconds of silence start a recomputation, and most silences end with the disks intact. A job's own stages could already return to their earlier results.
The readers of a stored dataset could not: the entry that replaced the dataset [reset them all](bugs/dataset-recomputation-fails-reader.md).

**Invariant.** A job keeps its finished stages and its source until it has finished those stages again, and a graph job until it has [committed a round](bugs/reimport-rejects-tolerance.md) on them. `LogInvariants` checks that as `RecomputationKeepsFinishedStages`.
`RecomputeSimulationTest` stops holders and leaders and deletes inputs, but loses no disk, so every job must complete. 17 of its 24 seeds broke the invariant before the change.

| Option | Verdict |
|---|---|
| Wait longer than 3 s | Rejected: any threshold has a longer outage. |
| Check that the inputs exist before the reset | Rejected: only workers see them, and they can vanish after the check. |
| Reset every reader at the replacement, but keep its earlier stages | Rejected: it restarts readers that can still run, and needs a second path for those that have finished or were queued. |
| Replace only the dataset's record. Each reader switches when it finds its own source unavailable, like any repeated stage. | Chosen |

The rejected options were not built.

**Cost.** The available blocks of the old manifest stay on disk until its last reader has switched or ended. A reader that was queued waits its own 3 s before it switches.

**Format.** Metadata version 2. Entries of version 1 keep their outcome, and the first entry of version 2 gives each dataset an id (`RecomputeUpgradeTest`).

**Where waiting is still better.**

- A staged export that has had an attempt fails when its result is replaced, because a fenced worker may still write to its one location. The commands repeat it. An export that the workers publish has a staging directory for each attempt, and now restarts instead (`RecomputeSafetyScenarioTest.anExportThatTheWorkersPublishRestartsOnTheRecomputedResult`).
- The `errorBound` of an unread result [can rise](bugs/recomputed-error-bound.md).
