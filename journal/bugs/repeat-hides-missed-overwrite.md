# A repeat made a machine keep an overwritten output

**Found by** an independent tester (model), late fixes.

**Symptom.** A machine missed an `--overwrite` and a repeat. It kept the old parts, and every later repeat failed.

**Cause.** The leader kept only the last export's permission.

**Fix.** It also keeps the last overwrite, which a worker that has missed it applies first.

**Cost.** One more field in the replicated state.

**Test.** `StaleOutputsTest.aMissedOverwriteAppliesAlthoughARepeatFollowed` failed before. Only the reproduction on real processes covers the leader's side.
