# An upgraded installation ran the earlier release's classes

**Found by** an independent tester (model), operator tools.

**Symptom.** After a new archive was unpacked over an installation, `pagerank --local` silently ran the code of 83cadd4, and `cluster start` failed with `NoSuchMethodError`.

**Cause.** A JVM cache counted as current if it was newer than the command's jar, but `tar` restores the time of the build. The JVM does not reject an AOT cache whose jars have changed.

**Fix.** The stamp has the checksum of each of the product's jars. The command's jar names the versions of the libraries. Old caches are deleted before new ones are recorded, so a failed recording leaves none.

**Cost.** `cksum` of 13 MB takes 10 ms, for each of up to two cache directories.

**Test.** `InstallationStateTest.aCacheIsUnusedAfterAnOlderJarReplacesItsOwn` failed before.
