# Python's key ignored an input that appeared while its job was queued

## Symptom

An independent tester (model), clients, started a keyed `run_job` before its input existed. The job was queued, and read the first file. After a second
file had landed, the repeated call returned the ranks of 8,000 of 28,000 edges, and not `CONFLICT`.

## Cause

The client compared the input only with its own listing from before the submission. A missing input has no fingerprint, which matched every later state.
The same mistake hid a file that landed after that listing, was read, and was deleted again, and a dataset whose import ended just before the submission.

## Fix

The job's `inputVersions` state what it read. An input that matches them is unchanged. The submission's listing counts only if it exists and has the content
that the job read. A repeated call [waits](python-repeat-conflicts-while-queued.md) until the job has listed its inputs. A dataset without a fingerprint must be older
than the job.

Two simpler designs were rejected by reading. A fingerprint "missing" makes every retry of a valid job a `CONFLICT`. `inputVersions` alone did not match the
listing of a side input that is a job's output, because the job skips its `job.json`.

## Vertex values

A job skips every `job.json` among vertex values, such as `teleport`, and a listing did not. So the client ignored a difference between the two. An
independent tester (model), client fixes, showed that a repeat then returned ranks from a file that had been deleted.

The first fix searched for a `job.json` with a listing at each depth of the location, and trusted the difference only without one. That proved nothing
if the location had a `job.json`, was a glob that can match one or a single file, or if a host was down. A job's output that was missing at the
submission also gave a false `CONFLICT`.

Now `POST /v1/listings` takes a `role`, with which `HostLister` applies the job's own rules. The client compares all inputs alike, and the search is
deleted. A flag that only skips `job.json` was rejected by reading: from an output that is a PageRank warm start, a job reads only `ranks`, so a file
beside that table would have given every repeat of a job with `rounds` a false `CONFLICT`.

The cost is one optional field of the HTTP API. It is stored as an input option, so no Raft transition changes. On three machines, with the job queued
behind four others, the earlier client returned the output after the deletion of a late file, also with a host down, and after a single file was replaced
and restored. It raised `CONFLICT` for a late output. The new client answered all four correctly.

## Test

`python/tests/test_late_inputs.py`.
