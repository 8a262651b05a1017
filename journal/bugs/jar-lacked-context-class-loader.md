# A jar's services were invisible on a cluster

**Found by** an independent tester (model), core.

**Symptom.** A job that called `ServiceLoader.load(Transform.class)` found no provider in its own jar, and completed with 4,000 where `SequentialRunner` gave 8,000.

**Cause.** The job's code ran with Stagger's context class loader, in both releases too.

**Fix.** `ClassLoaderScope` sets the jar's loader wherever its code runs: in `submit`, while a worker loads the algorithm, and in each task and action of the attempt.
Covering only tasks would have missed the getters that run on the event loop. A pool's new thread does not inherit the loader, since it would retain the job's classes.

**Cost and limit.** Two field writes for each task and action, not measured. The threads of the JDK's common pool needed [another fix](parallel-stream-lacks-services.md).

**Test.** `CustomJobIsolationTest.everyFunctionOfAJobFindsTheServicesOfItsJar` failed before.
