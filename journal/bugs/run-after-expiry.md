# A repeated `run` exited with 0 on a partial output

**Found by** an independent tester (model), clients.

**Symptom.** With `output-on-workers`, a lost part and an expired result, `run` reported `COMPLETE` and wrote nothing.

**Cause.** `RunStep` turned the export's `NOT_FOUND` into success.

**Fix.** There is one path for all outputs: attach to the latest attempt that has not failed, and submit a new attempt if its result is gone. A deleted shared output is therefore recomputed too, and deleting a failed attempt no longer starts a second job beside a running one.

**Cost.** Repeating an old night with an output on the workers recomputes it.

**Test.** `RepeatedCommandTest.runRecomputesAnExpiredResultWhoseOutputIsDamaged` failed before.
