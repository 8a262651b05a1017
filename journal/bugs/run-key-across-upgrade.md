# An upgrade changed the key of a `run` job

**Found by** an independent tester (model), operator.

**Symptom.** A night of 83cadd4 with an undated PageRank warm start failed with "already exists" when it was repeated after the upgrade.

**Cause.** [An earlier fix](run-waits-for-warm-start.md) removed the warm start's listing from the hashed parts.

**Fix.** New keys have a version. If no job has the new key, and the history or the output has a key without a version, `RunKey` also computes
that of 83cadd4, and uses it if a job has it. Its additional listings accept every absent host, so they wait for none.

**Cost.** One more listing for such a warm start, while the history has jobs of an earlier release. Their keys keep their defects: they match
only on the machine that submitted them, and not for a job that reads an earlier step's output on the workers, which a repeat rewrites.

**Test.** `RepeatedCommandTest.runRecognizesTheKeyOfRelease83cadd4` failed before.
