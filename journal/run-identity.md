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

## The rules in full

- `{previous-date}` is the day before. In `warm-start` it is the latest earlier date with a complete result, up to 62 days back. If there is none, the client says so and the job starts cold. An [output on the workers](../docs/formats.md#the-current-output-at-a-path) counts until `output delete` withdraws it.
  A date that cannot be read fails the job, except a PageRank to a tolerance. If the client lacks or cannot read the parent directory of the dates, the job runs only if the workers see no later result there than the recorded ones; to skip a date, that needs every machine.
  A date that an earlier release has exported without a record fails the job if only other machines have it, or one that is down may.

A job's identity covers the date or `--run-id`, its options, and the names, sizes and modification times of its input files on all machines.
A changed file therefore gives a new job, which needs `--overwrite` if the output exists. A backfill does not invalidate the later nights' warm starts.
A jar, an attachment and initial centroids count by their content, and the warm start of a PageRank without `rounds` does not count. Any machine may repeat the command.
An output on the workers that an earlier job of the run has written counts by that job's identity and warm start. If a `submit` job or a `wcc` job with [arbitrary labels](../docs/graph-jobs.md) runs again, it replaces its output, which then counts as changed: its readers need `--overwrite`. So does a `kmeans` or `submit` job that reads any recomputed graph job, whose rows may have another order.
If a glob or a link reaches such an output, its files count by their content.
A machine that has joined since needs an empty input directory only if the job must run again.
Replicated shards count as unchanged if one of the two commands reaches all machines that the other does, or if both have checksums and the content is equal. While a machine is down, a run reads complete shards once more for their checksums.

If the run's `deadline` passes while it waits for an earlier run's job, that job continues.
