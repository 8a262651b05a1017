# A concurrent `run` exited with 3 beside its accepted job

**Found by** an independent tester (model), fixes of the clients and readers.

**Symptom.** The second step was accepted, the first still uploaded, and the cluster was unreachable for 5 minutes. Exit code 3 stated that nothing was accepted.

**Cause.** `RunCommand` threw the first step's error, and knew only the jobs from before the command.

**Fix.** A lost contact beside a later concurrent step is an unknown outcome.

**Cost.** It gives exit code 4 even if that step had submitted nothing, and the message names no key.

**Test.** `RunCommandTest.aFailedRequestBesideAConcurrentStepIsAnUnknownOutcome` failed before.
