# S3 and local publication: complete responses, fenced writes, and two limits

## Problem

Four known issues and one lead concerned the publication of an output, and its readers.

| Trigger | Effect |
|---|---|
| Three truncated S3 responses in a row | Python took a prefix as empty, and started from an older night. |
| A late copy of the tombstone | A 36-byte `.npy` file stayed in a complete output. |
| "Late requests leave k-means arrays in a PageRank output" | The same, and see below. |
| A kill during an overwrite, on S3 or between two renames | No output at the path. Searches for the latest night skipped it, so k-means silently started from an older one. |

## Decision

The protocol of [s3-publication](s3-publication.md) stays, with two invariants: **only a complete response proves absence, and a late request finds no source.**
The last trigger is a documented limit, since that entry proves that no sequence of requests removes it. Its wrong answer was in the readers, and is fixed there.

### Python's S3 requests

| Option | Result |
|---|---|
| PyArrow, with the longest of three listings and a sentinel in each read buffer | The earlier design. PyArrow hides the response, so repetition only narrowed the trigger. |
| botocore for listings and `HEAD`, PyArrow for reads | The plan. It needs two clients with two sets of credential rules, and keeps the sentinel. Not built. |
| botocore for every request | Chosen. A listing needs `IsTruncated`, and a read needs an entity tag and a length. A `HEAD` without an entity tag is decided by a listing. |

botocore's own retries are off, because they do not cover an incomplete success, and their delays are random. One loop retries for 51 s, as before.
A listing now costs one request for each page, not three. A missing bucket is an error: it used to be an empty parent.

The session has only the providers that `STAGGER_S3_CREDENTIALS` selects, by the workers' rules. botocore has a second route to the metadata service:
`AWS_DEFAULTS_MODE=auto` asks it for the region. The session overrides that mode. The tests point every such endpoint at a mock.

### Late writes

The plan was a tombstone for each deletion attempt: write it, check that the staging area is intact, copy it, delete the source, and delete the array conditionally.
One tombstone now serves all arrays of an attempt, and the next attempt first deletes one whose deletion has failed.

**The wrong guess was that the tombstone is the only cause.** A test that repeats any earlier write before each request found two more, on the earlier code:

- A late duplicate of the *backup* copy read the new array. A rollback then put that array beside the earlier `job.json`. One late request and one error gave wrong centroids in a valid file.
- A late `PutObject` recreated a deleted source, such as the staged `job.json` or the tombstone, and a second late request copied it into a later output. A tombstone for each attempt does not prevent that.

| Option | Result |
|---|---|
| A condition on the source's entity tag for the backup | Fixes the first only, and needs a `HEAD` for each array. |
| `If-None-Match` on staged objects | The condition holds again once the object is deleted. |
| Multipart copies into the output | No duplicate writes, but a paused publisher can complete its upload if the successor may not abort it. |
| Every staged object is a multipart upload | Chosen. An upload completes at most once, and the content was already staged this way. |

Only the last was built. Counted from the code, an export to a new prefix has 8 more small requests, and a k-means overwrite with four arrays has 28 more. This was not timed.
A copy of a whole part omits the range, which Amazon S3 documents only for sources above 5 MB. SeaweedFS 4.18 was tested, also with an empty array; Amazon S3 was not.

### Interrupted overwrites

`find_latest_output` opens the hidden output, as `Output` does. Reading the code showed two cases that the plan lacked:

- After an interrupted rollback on S3 no whole output exists, although the claim proves that there was one. The search raises `UNAVAILABLE`.
- A local output between two renames is missing from its parent's listing, and its hidden directory had only a digest of its name. The publisher now writes `target-name` first.
  Without that file, as after a kill of an earlier release, the search raises unless the digest is that of `before`.

## Limits

- A copy that the server has started before its source is deleted cannot be fenced.
- A late duplicate of the claim's `PutObject` recreates `_stagger-incomplete` beside a whole output, until the next export.

## Tests

These failed before:

- `S3PublicationTest`: `aLateCopyLeavesNoTombstoneInPlaceOfAnEarlierArray`, `aLateCopyDoesNotReplaceTheBackupOfAnArray`, `aFailedDeletionOfAnArrayLeavesNoSourceForALateCopy`, and all six cases of `lateDuplicatesOfAnyWritesLeaveOnlyTheFilesOfTheLastExport`.
- Python: `test_consecutive_truncated_listings_are_retried`, `test_lasting_truncation_raises`, and the four `test_night_*` cases of `test_recovery.py`.

The first version of the duplicate test also repeated `CreateMultipartUpload`. It passed, but took 275 s, since each repeat opens an upload that the mock scans. Such a repeat writes no object, so the mock omits it.
