# One refused recomputation blocked a night permanently

**Found by** an independent tester (model), clients.

**Symptom.** A night with an expired result was repeated while its dated warm start was moved away, and was rightly refused. With the warm start back, it was still refused,
and `--overwrite` wrote the cold start's ranks (L1 0.063 from the confirmed ones).

**Cause.** The refused repeat left a complete job under the same key. `RunStep` attached to the newest complete attempt without comparing it with the output's job.

**Fix.** With a dated warm start, a complete attempt is reused only if it wrote the output or has the output's result. Otherwise the warm start is selected again. The rule for replacing an output is unchanged.

**Cost.** Each refused repeat, and the `--overwrite` after it, computes the job again. A refused result is never exported, so it stays until `job delete`.

**Test.** `RepeatedCommandTest.aRefusedNightIsRecomputedOnceItsWarmStartIsRestored` failed before.
