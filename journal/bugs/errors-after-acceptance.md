# Errors after acceptance denied the job, or named another key

## Symptom

An independent tester (model), clients, found three cases:

- After the API token was replaced, a waiting `stagger pagerank` exited with 3, and its job completed.
- Python's `run_job` raised `REFUSED` for a complete job, if one failure domain answered at its export.
- Python's `OUTCOME_UNKNOWN` named the random key of an input listing, and the documented retry raised `CONFLICT`.

## Cause

Both clients converted only lost contact to `OUTCOME_UNKNOWN`, and took the key from whichever job they polled. Reading showed the same in Java's listings
and lookups, in an export job that fails as refused, and in a Python submission whose retry meets a new token.

## Fix

Once a call knows its job, `REFUSED`, `UNAVAILABLE` and `UNAUTHENTICATED` become `OUTCOME_UNKNOWN` with that job's key: `JobWatcher` in Java, and
`_guard_existing_job` in Python. Listings, lookups and uploads have no outcome and no key of their own, so an outage in them is `UNAVAILABLE` before a
submission. Python retries a refused export for `outage_timeout_seconds`, and ignores a failure to delete a lookup.

## Cost

A Python export that stays refused fails after 5 minutes, and not at once.

## Test

`ErrorAfterAcceptanceTest` and `python/tests/test_errors_after_acceptance.py`.
