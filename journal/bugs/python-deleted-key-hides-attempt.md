# Deleting a failed `KEY` made `run_job` run its job twice

## Symptom

A developer (model) reproduced this lead. `KEY` failed, a repeated call submitted `KEY/2`, and `KEY` was deleted. The next call submitted a new `KEY`
beside `KEY/2`, instead of attaching.

## Cause

`_find_attempt` stopped at the first key without a job.

## Fix

`run_job` stores `KEY` in the fingerprint `baseKey` of each later attempt. Before it submits under a free key, it looks for such a job that can give a
result. Matching the name `KEY/N` was rejected by reading: a call with the key `ranks` would get `CONFLICT` from the caller's own `ranks/20270109`.
An attempt that an earlier client has submitted has no `baseKey`, so it is still run again.

## Test

`test_repeated_call_finds_a_later_attempt_after_a_deletion` failed before. `test_callers_key_with_a_number_is_no_later_attempt` covers the rejected design.
