# A job's parallel stream did not find the services of its jar

**Found by** a developer (model), as the remainder of [an earlier fix](jar-lacked-context-class-loader.md).

**Symptom.** `ServiceLoader.load` found no provider for those elements of a parallel stream that ran on the JDK's common pool.

**Cause.** The pool's threads serve all jobs, and have the system class loader as their context.

**Fix.** `bin/lib/jvm.options` names `CommonPoolThreadFactory`. Its threads answer `getContextClassLoader` with the loader of the nearest stack frame from a jar.

| Rejected option | Why |
|---|---|
| One context loader that delegates to the caller's jar | The JVM caches a class by name and initiating loader, so a second jar would get the first one's classes. |
| A fork-join pool for each job | Its tasks would leave the worker's compute threads, which the scheduler counts and replaces. |

**Cost and limit.** A stack walk for each call on those threads, not measured. A task without any frame of the jar, which only composes JDK functions, keeps the system loader.

**Test.** `CustomJobIsolationTest.aParallelStreamFindsTheServicesOfItsJar` failed before. It now also runs a second job after the first has restored its context loader.
