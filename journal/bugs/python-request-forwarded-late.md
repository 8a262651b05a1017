# A former leader could forward an old request of Python

**Found by** an independent tester (model), as a lead.

**Symptom.** Not seen on a cluster: a paused leader that resumes as a follower would forward a submission or a `DELETE`, long after its retry.

**Cause.** Python did not send `Stagger-No-Forward`, as the Java client does.

**Fix.** It sends the header.

**Test.** `test_coordinator_that_has_stopped_leading_forwards_no_request` sends to a real follower, and failed before.
