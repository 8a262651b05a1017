# A restore gave a confirmed job a second result

**Found by** an independent tester (model), operator.

**Symptom.** A job and a dataset import were queued in a backup, and then completed. After their input was replaced and the backup restored, both completed again under their ids, with 50,000 rows instead of 80,000. The repeated command replaced the confirmed output without `--overwrite`.

**Cause.** A queued job has no listing to compare, and `RollbackDetector` failed only overwrites.

**Fix.** It also fails the backup's unaccepted jobs. That frees their keys, so a repeat has a new id, and its inputs are compared.

**Cost.** Such jobs must be submitted again, even with unchanged input.

**Not done.** By reading, workers that all missed the lost history could start first and run the job. Comparing input versions in `ExportTarget.isSameJob` would then protect the output.

**Test.** `RollbackScenarioTest.aRestoreFailsAnUnacceptedJobThatARestartResumes` failed before. The tester's script passes.
