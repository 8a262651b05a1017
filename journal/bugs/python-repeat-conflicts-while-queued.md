# A repeated `run_job` raised `CONFLICT` while its job was queued

## Symptom

An independent tester (model) saw it once, and a developer (model) reproduced it with a job queued behind four others. A file landed after the
submission. The repeated call raised `CONFLICT`, although the job went on to read that file.

## Cause

The call waited for the job's listing only if an input was missing at the submission. Otherwise it compared with the submission's listing, which does not
state what a queued job will read.

## Fix

The call compares once the job has listed all of its inputs (`has_listed_all_inputs`). Other arguments still raise `CONFLICT` at once. The cost: with a
`teleport`, the `CONFLICT` for changed edges comes only after their import.

## Test

`test_repeated_call_attaches_to_a_queued_job_after_a_file_has_landed` failed before.
