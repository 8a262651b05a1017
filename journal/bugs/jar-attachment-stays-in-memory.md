# Ended jobs retained their jars and attachments

**Found by** an independent tester (model), clients, on the fix of [jar-stays-on-heap.md](jar-stays-on-heap.md).

**Symptom.** With a jar of 40 MiB whose static `ThreadLocal` references the `JobParameters`, the 12th equal job lacked direct memory until its deadline.

**Cause.** The pools' threads outlive a job, so their thread-local values kept its parameters, which held the jar's buffer as an attachment. The hang is that of [block-read-retries-out-of-memory.md](block-read-retries-out-of-memory.md).

**Attempt.** Omitting the jar from the job's parameters fixed this case, but with another attachment of 40 MiB the 11th job still failed.

**Fix.** After an attempt of a jar job, each compute and blocking thread is also replaced when its next task ends. The jar stays omitted, because the event loop's thread is not replaced.

**Cost.** One thread start for each such thread, and new scratch buffers. Not timed. `findAttachment("jar")` is empty in a job.

**Tests.** `AlgorithmLoaderTest.aJobsParametersDoNotReferenceItsJar` failed before. `ThreadTaskPoolTest` fails if `replaceThreads` does nothing.
