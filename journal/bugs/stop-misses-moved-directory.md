# `cluster stop` missed the nodes of a moved directory

**Found by** an independent tester (model), operator tools.

**Symptom.** Exit code 0, and nothing stopped.

**Cause.** A process was recognized by the text of its last argument.

**Fix.** That argument may also be another path of the same directory.

**Test.** `InstallationStateTest.stopFindsTheNodesOfAMovedDirectory` failed before.
