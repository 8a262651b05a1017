# An output on the workers was refused as an input

**Found by** a developer (model), when a test failed after a rebase. The bug was in no release.

**Symptom.** `--teleport` with such an output failed with "the hidden file `_INODE` is not committed".

**Cause.** [That file](parent-restored-while-worker-is-down.md) was new, and a listing takes an unknown hidden file for uncommitted data.

**Fix.** `NameFilter` knows the name, like `_GENERATION`.

**Test.** `JobArgumentsTest.aRepeatedRunKeepsAJobThatReadsAnOutputOnTheWorkers` failed before.
