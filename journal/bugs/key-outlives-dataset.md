# A keyed import of a deleted dataset created nothing

**Found by** an independent tester (model), inputs.

**Symptom.** Exit code 0 and `COMPLETE`, with an empty `dataset list`.

**Cause.** The key still named the complete import job.

**Fix.** That key is free once the job's dataset is gone. Only entries with `checks_dataset` apply this rule, so stored logs replay unchanged.

**Test.** `RepeatedCommandTest.aKeyedImportCreatesADeletedDatasetAgain` failed before.
