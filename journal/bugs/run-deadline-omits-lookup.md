# `run --deadline` did not cover listings and lookups

**Found by** a developer (model), from the limit noted in [run-attach-ignores-deadline](run-attach-ignores-deadline.md).

**Symptom.** A job was unfinished and one failure domain was up. A repeat with `--deadline 5s` was still running after 30 s.

**Cause.** Before each job, a run lists its inputs and looks up its output and warm start. It retried each refusal for 5 minutes, and polled a submitted listing without limit.

**Fix.** `RunStep` makes these requests through `StaggerClient.withLookupDeadline`, which ends retries and polls with exit code 1. The earlier job continues.
A listing below 1 s is not interrupted, so a late run still skips its complete jobs. Exports stay outside the deadline, as documented.

**Cost.** One request can exceed the deadline by its own timeout. An abandoned listing continues, as after a killed client.
An outage while the run follows a job still has only its limit of 5 minutes, since that job's outcome is unknown.

**Test.** `LookupDeadlineTest`.
