# Python's key ignored an input that appeared while its job was queued

## Symptom

An independent tester (model), clients, started a keyed `run_job` before its input existed. The job was queued, and read the first file. After a second
file had landed, the repeated call returned the ranks of 8,000 of 28,000 edges, and not `CONFLICT`.

## Cause

The client compared the input only with its own listing from before the submission. A missing input has no fingerprint, which matched every later state.
The same mistake hid a file that landed after that listing, was read, and was deleted again, and a dataset whose import ended just before the submission.

## Fix

The job's `inputVersions` state what it read. An input that matches them is unchanged. The submission's listing counts only if it exists and, for the main
input and the vertex list, has the content that the job read. A repeated call waits until the job has read an input without a fingerprint. A dataset without one must be older
than the job.

Two simpler designs were rejected by reading. A fingerprint "missing" makes every retry of a valid job a `CONFLICT`. `inputVersions` alone do not match the
listing of a side input that is a job's output, because the job skips its `job.json`.

## Vertex values

A job skips every `job.json` among vertex values, such as `teleport`, and a listing does not. So the client ignored a difference between the two. An
independent tester (model), client fixes, showed that a repeat then returned ranks from a file that had been deleted.

If the two differ, `Client._lacks_job_file` now lists `job.json` at each depth of the location. Without one, the job has read other files than the
submission found. A single listing of the top directory was rejected by reading: a parent directory of an output would always give `CONFLICT`.
The cost is one more listing for a repeat whose `teleport` is an output, and two for each directory level after a late file.

## Open

The difference still proves nothing if the location has a `job.json`, if its last name can match one, if it is a single file (every glob below a file lists that file), or if a host is down. A file that exists only while
the job reads it is then not detected. A job's output that was missing at the submission gives a false `CONFLICT`. Both tests are expected to fail.
A listing option that skips `job.json` should fix both, needs a change of the HTTP API, and is untried.

## Test

`python/tests/test_late_inputs.py`.
