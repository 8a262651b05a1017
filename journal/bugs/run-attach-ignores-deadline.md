# `run --deadline` did not cover a job to which it attached

**Found by** two independent testers (models), as a lead.

**Symptom.** A repeated run waited without limit for the job of an earlier one.

**Cause.** The deadline took effect only through a new submission.

**Fix.** The client ends that wait at the deadline, with exit code 1. The job belongs to the earlier command, and continues.

**What remains.** A wait through an outage has only its own limit of 5 minutes. For listings, see [run-deadline-omits-lookup](run-deadline-omits-lookup.md).

**Test.** `JobArgumentsTest.theDeadlineOfARunCoversAJobToWhichItAttaches` timed out before.
