# A jar with a repeated entry ran other code than under `java -cp`

**Found by** an independent tester (model), clients, on the fix of [jar-fails-on-one-bad-disk.md](jar-fails-on-one-bad-disk.md). No release had it.

**Symptom.** A merged jar with two classes of one name completed with the result of the first, whereas the JDK loads the last.

**Cause.** Commons Compress's `ZipFile.getEntry` returns the first entry of a name.

**Fix.** `JarClassLoader` takes the last, also for the manifest. No cost was measured.

**Test.** `AlgorithmLoaderTest.theLastEntryOfANameWinsAsInTheJdk` failed before.
