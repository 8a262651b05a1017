# Publishing on S3

## Problem

Publication deleted the earlier output and copied the new one, with fixed names and unconditional requests. Any pause, overlap or error in between lost data.
Readers follow the released manual: they wait for `job.json`, and then read a table's directory with Spark or pandas, or `np.load` a fixed name.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Unique names, a `job.json` that lists them, and old parts deleted after it is written | The prefix always has a `job.json`. But between the first copy and the last deletion, and for good after a kill, it stands beside both sets of parts. Spark and pandas would read every row twice, with no error. Rejected: it trades a visible gap for a wrong answer. |
| One directory for each export, named by `job.json` | Atomic, but every reader of `OUTPUT/ranks` or `OUTPUT/centroids.npy` breaks. |
| A lock with a lease | A paused holder's requests arrive after the lease. |
| Fixed names and `If-Match` on each deletion | Two exports of one result have the same entity tags, so a late deletion still matches. |
| A claim, unique names, and writes only by copy | Chosen. |

## Design

- `_stagger-incomplete` is taken with a conditional `PutObject`. It names the owner and the staging areas that the owner deletes.
- Every write to the output is a copy from the own staging area. Deleting that area therefore fences a paused export, without any condition. Multipart copies are aborted too.
- A part's name has a random suffix of digits, so a late deletion misses. Digits keep the released Python client's pattern `part-\d+`.
- `job.json` ends in random whitespace, so its entity tag is unique, and it is deleted with `If-Match`. A new field would have been clearer, but callers may supply this file, and `--json` prints the same document.
- An array has a fixed name. To delete one, the export copies a unique tombstone over it, and deletes that with `If-Match`.
- Old parts stay until all new files are in place, and replaced arrays are copied first, so an error is rolled back.

SeaweedFS 4.18 honors all three conditions. Amazon S3 was not tested. A server that answers 501 gets a read and an unconditional request.

## What cannot be fixed

No protocol keeps a whole output at the prefix through an overwrite:

1. The released readers use fixed keys and listings: `job.json`, `NAME.npy`, and every visible key below `TABLE/`. S3 has no link that would redirect them.
2. A request changes one key atomically. `DeleteObjects` is not atomic, and a condition only decides whether its one change happens.
3. Two outputs differ in `job.json` and in at least one data key. Take the first request that changes one of those keys. After it, one has left its old state and another has not reached its new one.
4. `SIGKILL` or an outage can make that request the last. Another process that finishes the work only shortens the state, and cannot help during an outage.

Unique names do not avoid step 3, since a listing shows the first new part at once. One part for each table does not either: `job.json` is still a second key.
So that state lacks `job.json`, or shows it beside a foreign file; the first was chosen. The whole new output is then in the owner's staging area, where [Stagger's readers find it](bugs/own-warm-start-after-killed-overwrite.md).

A copy that the server has started before its source is deleted can still finish. The successor lists the prefix again before it writes `job.json`, which narrows but does not close that interval for a server that stalls inside one request.

## Cost

One HEAD after each upload, two or three more listings, about ten small requests, two for each table, and a server-side copy of each replaced array. Not timed. Part names on S3 change with every export.
