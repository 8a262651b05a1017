# A reused key ignored a new teleport or columns

**Found by** an independent tester (model), clients.

**Symptom.** Python's `run_job` returned the earlier output for another `teleport` or other `columns`. On the command line, `--warm-start F` and `--teleport F` counted as one job.

**Cause.** `run_job` compared only the fields that `job.json` had. The coordinator compared vertex values without their names.

**Fix.** The coordinator compares the names. On replay, an old entry of that kind changes no state either way. Python sends a digest of its arguments in `fingerprints`, which the status repeats. For an output without them, it also compares whether the schemas have a teleport.

**Cost.** A new field in submissions and in `job.json`. An output of an earlier release does not record its column options, so those cannot be compared.

**Test.** `test_other_arguments_conflict` and `RepeatedCommandTest.aKeyOfAWarmStartConflictsWithATeleport` failed before.
