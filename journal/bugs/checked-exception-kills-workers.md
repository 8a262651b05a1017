# A custom job's checked exception ended the workers

**Found by** an independent tester (model), core.

**Symptom.** A `createJob` that threw an undeclared `IOException`, as Kotlin and Scala do, halted the workers again after each restart.

**Cause.** `AttemptLoop` caught only `RuntimeException` and `Error`.

**Fix.** It catches every `Throwable`.

**Test.** `CustomJobIsolationTest.aCheckedExceptionFailsOnlyItsJob` failed before.
