# No publication is safe on an S3 server that ignores conditions

**Problem.** On a server that ignores `If-Match` and `If-None-Match`, a paused publisher can delete or replace `job.json` or an array of a later, confirmed output.

**Why no protocol prevents it.** Readers need fixed names, such as `job.json`, so a publisher must send a write to such a name. Take two runs that are equal until that request leaves the publisher.
In the first it arrives at once, and must take effect. In the second it is delayed until the export has been retried and a later one has completed. The request has the same bytes in both.
A server that evaluates no condition therefore applies it in both, unless its source is gone. [Deleting the source](s3-complete-responses-and-fenced-writes.md) already fences the copies, but a deletion has no source, and neither does a copy that the server has started.

| Option, by reading | Result |
|---|---|
| Never delete, and overwrite an obsolete array with an empty one | Other programs then find an invalid `.npy` file in every such output. A started copy still lands late. |
| A name for each generation | Safe, but `job.json` and `centroids.npy` at the output's prefix are the released interface. |
| Test the server with a conditional write, and refuse an overwrite without support | Refuses every overwrite on such a server, to prevent a loss that needs a delayed request and a second export. It does not cover the started copy. |

None was built. Amazon S3 documents these conditions, and the manual names them as a requirement.
