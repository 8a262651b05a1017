# `run_job` returned old ranks after the input had changed

**Found by** an independent tester (model), clients.

**Symptom.** A repeated call returned 2,000 ranks for an input of 5,000 vertices, instead of `CONFLICT`.

**Cause.** The listing failed where the job passed ([listing-ignored-accepted-loss.md](listing-ignored-accepted-loss.md)), and the client stored
the error code as the input's fingerprint. That is equal for all contents.

**Fix.** The listing now passes there. It can still fail before a job that passes, if the input is completed between the two,
so the fingerprint of a failed listing is unique and equals no other.

**Cost.** After such a race, a repeated call raises `CONFLICT` unless the input has been deleted.

**Test.** `test_two_failed_listings_do_not_prove_an_unchanged_input` failed before.
