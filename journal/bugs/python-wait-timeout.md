# Python's wait and export gave up early

**Found by** an independent tester (model), clients and connectors.

**Symptom.** `UNAVAILABLE` after 19 s of an outage, where 5 minutes are promised.

**Cause.** Both began with `get_job`, which has the request timeout.

**Fix.** Their first request has the outage timeout.

**Test.** `test_wait_and_export_use_the_outage_timeout` failed before.
