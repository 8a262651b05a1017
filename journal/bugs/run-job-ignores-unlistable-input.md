# `run_job` returned the old result for an input that fails a check

**Found by** an independent tester (model), outputs, on the fixes of repeated keys.

**Symptom.** An input was rewritten and had Spark's `_temporary`. The repeated call returned the earlier ranks.

**Cause.** The client took every failed listing for a deleted input, which is not compared.

**Fix.** Only an input that no worker has, or that has no files, counts as deleted. Any other failure becomes the input's fingerprint, so it raises `CONFLICT`.

**Cost.** A repeated call also raises if some shards were lost after acceptance; `export_result` still exports that job. Two listings that fail with the same code compare as equal.

**Test.** `test_input_that_fails_a_check_conflicts_and_emptied_input_does_not`.
