# A repeated `run_job` waits 2 minutes just after a machine's crash

## Symptom

An independent tester (model), client fixes, repeated a complete `run_job` on machine-local shards within the 10 s between a crash and the worker's `DOWN`.
It returned the right output after 122 s. A call that starts after `DOWN` takes 0.4 s.

## Cause

`Client._check_unchanged` reads the absent hosts before the listing, and again only after its refusal at `DeferredFailures.HOST_TIMEOUT`.

## Open

Untried: read the workers' states while the listing waits, and replace the listing when another host is absent.

## Test

`test_repeated_call_does_not_wait_for_a_host_that_is_declared_down`, expected to fail.
