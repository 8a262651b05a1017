# Jobs left their jars on the workers' heaps

**Found by** an independent tester (model), clients, on the fix of [jar-fails-on-one-bad-disk.md](jar-fails-on-one-bad-disk.md). No release had it.

**Symptom.** With a jar of 40 MiB that uses a static `ThreadLocal`, the 17th equal job was refused for memory.

**Cause.** The pools' threads outlive a job, so their thread-local values keep its class loader, which had come to own the jar's bytes.

**Fix.** The end of an attempt closes the loader, which releases them.

**Cost.** An abandoned task of an ended attempt can load no further class. The loaded classes stay as long as such a value does.

**Test.** `AlgorithmLoaderTest.aClosedLoaderReleasesItsJar` failed before.
