# A full temporary directory failed an accepted job

**Found by** an independent tester (model), core.

**Symptom.** `INVALID_INPUT: cannot load the job's jar: No space left on device`, with healthy data disks.

**Cause.** The jar was copied to `java.io.tmpdir`, and every I/O error counted as a bad jar.

**Fix.** The copy goes to the data directory, whose free-space reserve exceeds the largest jar. Only a `ZipException` is invalid input.

**Attempts.** Loading from memory was rejected, since it would lose multi-release jars. The first test named a missing directory, and passed on the old code: presumably Netty creates it.

**Test.** `CustomJobIsolationTest.aJarNeedsNoTemporaryDirectory` failed before.
