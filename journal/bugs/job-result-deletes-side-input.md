# `job result --overwrite` deleted a side input of its job

**Found by** a fixer (model), while protecting inputs from `--overwrite`.

**Symptom.** `job result` and Python's `export_result` replaced a directory that held the job's teleport or vertex list.

**Cause.** They know only the job's status, which named only the main input.

**Fix.** The status has `sideInputs`, and both clients check each.

**Cost.** A new field in the status and in `job.json`. Attachments such as `--init` reach the cluster as bytes, so their paths are unknown.

**Test.** `RepeatedCommandTest.jobResultKeepsASideInputInTheOutput` and `test_export_keeps_a_side_input_in_the_output`.
