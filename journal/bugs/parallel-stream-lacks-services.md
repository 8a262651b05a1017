# A job's parallel stream did not find the services of its jar

**Found by** a developer (model), as the remainder of [an earlier fix](jar-lacked-context-class-loader.md).

**Symptom.** `ServiceLoader.load` found no provider for those elements of a parallel stream that ran on the JDK's common pool.

**Cause.** The pool's threads serve all jobs, and have the system class loader as their context.

**Fix.** `bin/lib/jvm.options` names `ForkJoinThreadFactory`. Its threads answer `getContextClassLoader` with the loader of the nearest stack frame from a jar.

| Rejected option | Why |
|---|---|
| One context loader that delegates to the caller's jar | The JVM caches a class by name and initiating loader, so a second jar would get the first one's classes. |
| A fork-join pool for each job | Its tasks would leave the worker's compute threads, which the scheduler counts and replaces. |

**Failed attempt.** The first version kept a loader that a job had set until it was restored. A tester (model) of the fix omitted that step, and another jar's job then gave 4,000 instead of 8,000.
Such a loader now applies only to calls from the jar that set it. `aContextLoaderThatAParallelStreamSetsDoesNotReachTheNextJob` failed before.
That second version also stored a restored loader, and a further tester (model) ran out of memory, since it retained the ended job. A restored loader is now dropped.

**A job's own pool.** The same tester showed the symptom in `new ForkJoinPool(2)`, also at 83cadd4. The JDK's default factory is a final field that sets the system loader, and replacing that loader has the first option's defect.
The first `JarClassLoader` now overwrites that field through `sun.misc.Unsafe`, which the JVM options already allow. Netty no longer wraps the calls for static fields, so they are reflective.
Rewriting the jar's bytecode was rejected: it would miss `Executors.newWorkStealingPool` and the pools of shared libraries. A JDK without those calls would fail every custom job, and so this test; the launcher accepts only JDK 25.
`aJobsOwnForkJoinPoolFindsTheServicesOfItsJar` failed before.

**Cost and limit.** A stack walk for each call on those threads, not measured. A task without any frame of the jar, which only composes JDK functions, keeps the system loader.

**Test.** `CustomJobIsolationTest.aParallelStreamFindsTheServicesOfItsJar` failed before. It now also runs a second job after the first has restored its context loader.
