# Python took a machine's deleted shards for a machine that is down

## Symptom

An independent tester (model), client fixes, found two cases with shards on the machines' own disks:

- A shard landed while the job was queued. After the job, one machine's shards were deleted, with all machines up. The repeated `run_job` returned the
  ranks of 8,000 edges for an input of 6,000. 96ba8567 introduced this.
- A machine was down that had a shard of its own, and the latest copy of a file that all machines have. The repeat raised `CONFLICT` for unchanged files.

## Cause

`inputVersions` has one digest for each host with files, but no host names. The client accepted every strict subset of those digests as "a host is down",
although a host without files has no digest either. It made that comparison only for a late input. Otherwise it compared each `hostDigest`, which includes
the latest modification time among all copies of a file, and so changes when a copy is absent.

## Fix

`_matches_remaining_hosts` accepts a subset only if each host of the current listing has a digest of its own in it. The missing digests then belong to
hosts that the listing lacks. It now applies to every input. Comparing the number of missing digests with that of the absent hosts was rejected by reading:
an absent host without shards would explain the loss of another host.

## A remaining case

A host that never had shards, or has the same files as another, looks like one that lost its shards. If a further host is down, both cases above give a
false `CONFLICT` until it returns. Host names in `inputVersions` [now decide this](../repeat-identity.md).

## Test

`python/tests/test_absent_hosts.py`.
