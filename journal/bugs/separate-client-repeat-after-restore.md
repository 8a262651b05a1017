# A client without the workers' disks could not repeat a run after a restore

**Found by** an independent tester (model), operator.

**Symptom.** After a metadata restore or `job delete`, the repeat of a night with `output-on-workers` ended with "already exists". It succeeded from a worker's machine.

**Cause.** `RunStep` learned which job had written an output only from the job records and the client's disk.

**Fix.** The output lookup of a `job.json` returns its content. `run` uses it if the client has no copy, and then applies the same checks of the key and the result.

Letting the workers compare keys was rejected: a key omits a dated warm start, so another result could replace the output.

**Cost.** One more auxiliary job for each output on the workers that the client lacks, which includes each new night. The content, up to 256 KiB, passes through the Raft log.

**Test.** `test_run_recognizes_an_output_that_only_the_workers_have` in `python/tests/test_separate_disks.py` failed before.
