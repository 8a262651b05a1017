# A glob above the file name limit failed its job

**Found by** `RunFileTest.globMayExceedTheMaximumFileNameLength`, in the full CI of eeb62f38. No release has the bug.

**Symptom.** A job failed if its input was a glob with a component above 255 bytes, such as a long `{a,b,...}` list.

**Cause.** The search for outputs on absent hosts hashes the real path of every input. `OutputGenerations.computePathHash` used `File.getCanonicalPath`, which fails on such a component.

**Fix.** 1d58672e uses `FileAccess.resolveRealPath` instead.

**Cost.** None was measured.

**Test.** The test above failed at eeb62f38, and passes since the fix.
