# The identity of a run's jobs

## Problem

`stagger run` derived a job's idempotency key from the files that the client sees. After a change to a shard on another machine, a repeated run
returned the old result. The first response was a notice, which a script does not read.

## Decision

Before each job, an unlisted job lists the input on every host. It returns a digest of names, sizes, content samples and modification times, which
becomes part of the key. Samples alone would miss a rewritten `.npy` file of the same size. `--local` and `--upload always` skip the listing.
Its cost was not measured alone; the listing step of an import took 0.1 s at 400 workers.

| Option that was not built | Why not |
|---|---|
| Never reuse a job on a cluster of several hosts | A repeated run could no longer attach to its running job. |
| Store the digest with the job, and list only when a reuse is possible | It saves the first run's listing, but changes the stored job record and `job.json`. |
| Reuse the job while a shard's host is down | Nobody can tell whether that shard has changed. The run is refused, as a new job would be. |

## A paused host

A refused listing ended a repeated run with exit code 3, although its job was still running. If the step has an unfinished job, the client now repeats
the listing for the 5 minutes of an outage, and attaches once the host answers. Attaching without the listing would be faster, but could return the result of a changed shard.
