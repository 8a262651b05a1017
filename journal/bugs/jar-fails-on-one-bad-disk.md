# One worker's full or dead disk failed accepted jobs with a jar

- **Found by:** independent tester (model), core.
- **Symptom:** `FAILED`, `cannot store the job's jar in .../data`, while PageRank completed on the other three workers.
- **Cause:** every attempt copied the jar to each member's data directory, and an I/O error there was a final job error. The [earlier fix](jar-needs-temporary-directory.md) had only moved the copy; the free-space reserve does not bind other programs.
- **Fix:** `JarClassLoader` reads the jar from memory, so neither the first class nor one that is loaded later needs a disk. It resolves multi-release entries, now also for resources, and defines packages from the manifest.
- **Rejected:** a second directory as a fallback, or a restart without the worker. With both, a disk that dies later still breaks the loading of classes.
- **Cost:** the jar stays on each worker's heap during an attempt. Signatures and the manifest's `Class-Path`, which no document describes, are ignored.
- **Test:** `CustomJobIsolationTest.aJarNeedsNoWritableDataDirectory` failed before. `AlgorithmLoaderTest` covers versions, resources and truncated jars.
