# A repeated `run` failed if a job read an output on the workers

**Found by** an independent tester (model), as a lead.

**Symptom.** The second job of the file exited with "the output already exists".

**Cause.** A repeated run writes an output on the workers again. Its new modification times gave the reader a new identity.

**Fix.** An input inside such an output of the same run is identified by the job that wrote it.

**Test.** `JobArgumentsTest.aRepeatedRunKeepsAJobThatReadsAnOutputOnTheWorkers` failed before.
