# A repeated `run_job` waits 2 minutes just after a machine's crash

## Symptom

An independent tester (model), client fixes, repeated a complete `run_job` on machine-local shards within the 10 s between a crash and the worker's `DOWN`.
It returned the right output after 122 s. A call that starts after `DOWN` takes 0.4 s.

## Cause

`Client._check_unchanged` reads the absent hosts before the listing, and again only after its refusal at `DeferredFailures.HOST_TIMEOUT`.

## Fix

While the listing for an accepted job waits, `_check_listing_hosts` reads the workers' states once a second. If another host is absent, it cancels the
listing, and the call lists again without that host, as it did after the refusal. An error of these requests is ignored, so the wait still outlasts an outage.

On three machines, a repeat just after the loss of one took 130.5 s before and 10.9 s after (one run each).
The second listing is not watched: a further host that goes down during it gives `OUTCOME_UNKNOWN` after 2 minutes, as before.

## Test

`test_repeated_call_does_not_wait_for_a_host_that_is_declared_down`.
