# Review of the whole code

Seven models, none of which had written the code that it read, reviewed the shipped modules at 2a77784. Each also fixed its own findings.
[design-review.md](design-review.md) has an earlier review, and [library-assumptions.md](library-assumptions.md) and
[format-assumptions.md](format-assumptions.md) the checks of libraries. The generator, the references, the `LinearRegression` example, and most
benchmarks and tests were not read.

## The graph path

A model that had written none of it read all product code of graph import, the fixed-point kernel and codec, the graph and result API and the
graph algorithms at 2a77784. It found no wrong result. By reading only: the certificate's derivation holds, and no index overflows at 3 billion edges or 500 million vertices.

Path of an edge: `EdgeReader`, `RowLoader`, `IndexedGraph`, `GraphSplitter`, `EdgeShuffle`, `PartitionBuilder`, `EdgeMatrix`, `AdaptiveSweeper`, `Snapshot`, `FrozenRound`, `ResultWriter`.

| Finding | Outcome |
|---|---|
| Ending an import made the event loop wait for a running parse task, which can block on storage. Found by reading. | Fixed: `CancellableReader` |
| Weights or long string ids could make a partition exceed the 1 GiB block limit, which gave a stack trace. Found by reading. | Refused with a message: `PartitionLimits` |
| `partitions-per-worker` overflowed, and `remote-target-work` was clamped silently. | Values out of range are errors. |
| The refusal of a vertex with too many out-edges had no test and no advice. | Both added. It came after 1.3 to 1.8 s for 8 to 9 million edges. Just below the limit, weighted and unweighted jobs completed on 8 workers. |
| The memory estimate knows only the input's size. A weighted star of 6 million vertices was admitted on two workers of 512 MiB, and ran out of memory. | The error now gives advice. The estimate is left: the vertex count is known only after admission. |
| `ActivePartition` held vertex arrays, outputs and the policy of rounds. | Split off: `VertexState`, `PartitionOutputs`, `AdaptiveSweeper` |
| `Kernel.create` recognized the built-in PageRank. | The first job class of a process gets the original kernel class. |
| "Slice" had two more meanings. | An edge matrix has bands, and an id table has segments. |
| A trial built-in algorithm needed one class and its service line, but no command could run it, because `submit` required a jar. | `submit --algorithm` runs a built-in one, and the trial completed. |
| One huge id among dense ids slows indexing from 0.3 to 2.4 s for 100 million edges. | Left; see [graph-import-cost.md](graph-import-cost.md). |
| A thread can overwrite entries of a change log while another reads them. | Left. That input stays stale until its sender's next full round, and snapshots do not use the log. |
| An id becomes a lane index and then a global index, in two passes. | Left. Degree counts and clustering need the lane index. |

## The fixed-point runtime

| Finding | Outcome |
|---|---|
| A handover request was not fenced by view, so it could get values without inputs | Fixed |
| `OwnedPartitions` both acquired partitions and stored and sent their states | Split into `StandbyStates`; `PartitionState` names the state |
| `Messenger` repeated payload fragmentation, and `Tuning` the range check of a switch | Both use `worker.stage` |
| The quantization step was spread over `RoundLoop` and `Convergence` | Now `QuantizationStep` |
| `LoadBalancer` both detected lags and judged plans, with separate round thresholds for lags and returns | `PlanSelector` has one cost model |
| Result blocks were limited by vertices only, so long string ids could exceed the block limit | Id bytes also end a block; untested at that size. One partition with over 1 GiB of ids still fails the job. |
| `JobRuntime` gives most classes access to every other | Left: narrower constructors would take five to seven parameters each |
| Pending inputs follow the values in one array | Left: it is the wire format, which a fault test observes |

## The path of a point

`PointReader`, `RunReader`, `PointBlock`, `PointPartition`, `SliceMapper`, `KMeansMapper`, `BatchPublisher`, then `AllReduce` for its sums and
`BlockWriter`, `ResultCommitter`, `ResultWriter` for its label. No step returns to an earlier one. The review read all of `worker.exact`, `.pointimport`,
`.node`, `.stage`, `.server` and `storage`. It found no sum that is lost or counted twice, and no missing fsync.

| Finding | Outcome |
|---|---|
| A member wrote all its labels as one block. Above 1 GiB (268 million labels), the store refused it and the stage retried forever. Found by reading. | Results are divided into blocks of 64 MiB, and any oversized block fails the job (90c9415). 60 million points on two workers gave the same labels as before. |
| A grant was bounded by time only, so with tens of gigabytes a worker its caches could pass the 2 GiB of a payload. Found by reading. | At most 64 MiB, or one slice (90c9415) |
| A user's job that skipped `LAST_ROUND` never ended, and other illegal orders of phases were not detected. | The job fails and names both phases (90c9415). |
| A user's job could not read the resources of its own jar, because the file was deleted after loading. | `JarClassLoader` serves them from the open file (90c9415). |
| A failed or cancelled point import left its input open until a garbage collection. | Closed at the end of the attempt (57a685f) |
| Out-of-range switches of exact rounds were silently clamped. | Rejected (90c9415) |
| Three earlier fixes had no test that failed without them: the recovered straggler, the stale fingerprint and the handover's memory guard. | Each has one, checked by removing the fix. |
| Duplicates: sync mode with `reassignment`, `topology`, assigned partitions, payload fragments | `TuningSwitches`, `StageBlocks` and `PayloadFragments` |
| `worker.exact` had 44 files, and `RoundDriver` handled every message and tested `reassignment` three times. | Six subpackages without cycles. `Reassignment` has those messages and the switch (f4c63a0). |
| `cross-host-push` also delayed the discovery of replicas from other hosts. | It filters requests only, and stays off (f4c63a0). Not measured between hosts. |
| `StageAttempt` also loaded algorithms and wrote failure text. | `LoadedAlgorithm` and `JobFailures` (8d57ac0) |
| The point import named `.parquet`, and called a run of input a slice. | It asks `FileFormat`, and says run. |
| The message `UnreadSlice` and the public `ResultPart.ArraySlice` keep the word. | Left. A renamed message breaks incremental builds that call Maven directly, and the other is public API. |
| The handover's memory guard uses the estimate from file sizes, which is low below 18 dimensions, and ignores other jobs. | Left. Such a job, if it nearly fills the cluster, can exceed one worker's share. Not reproduced. |
| A lost member still counts as a peer in `RoundProjection`, which understates a lag a little. | Left, because the policy cannot be measured again at full size. |

## k-means

| Finding | Status | Why |
|---|---|---|
| The error bounds of packed and float32 scores, the distance intervals, level rounding, drift rounding and exact sums match their derivations | No change | Checked for overflow, underflow, ties, duplicates and odd dimension counts |
| Bounds were tested only under Lloyd's updates, which rarely merge or separate centroids | Fixed | `PartitionBoundsTest` applies arbitrary updates to both kinds of bounds |
| One package held four layers | Fixed | `kernel`, `centroids`, `search` and `encoding` |
| `TileSearch` both loaded and searched rows | Fixed | `PointTile` loads, for `RowSearch` and `PanelSearch` |
| The two SIMD scorers repeat their unrolled loop | Left | One shared loop measured 10% slower (kmeans-map-overhead.md) |
| Centroids in index order select panel bounds, with no flag in the model | Left | The stored model format stays unchanged |

## Coordinators and transport

All Java product code of both modules was read. [library-assumptions.md](library-assumptions.md) has the defects.

| Finding | Outcome |
|---|---|
| `RatisLog` also chose the identity under which a member starts. | Moved to `MemberStarter`. The anonymous appender is now `FollowerAppender`. |
| `JobScheduler` started stages, confirmed results and failed jobs, and `CommitQueue` called back into it. | Split off `ResultConfirmer` and `JobAborter`. `CommitQueue` no longer uses the scheduler. |
| The message length check existed three times, and the handler of a command without a result twice. | `Network.checkMessageLength` and `Router.addCommand` |
| "Lasting" and "schedulable" named one concept. `propose`, `read`, `write`, `release` and `transmit` lacked a noun, and four test names used metaphors. | Renamed. |
| Three accessors of credentials, among them the private key's, were public without a user outside their package. | Package-private. |
| `Leader` dispatches all six worker messages. | Left: each case is one call. |
| The documented caveats of `--force-vote`, `--jar`, the single token and unlimited unauthenticated connections | Left: none gives a wrong result, a loss or a leak by default. |

## `formats` and `files`

Wrong results and library mismatches are in format-assumptions.md, numbered-header.md and table-detection.md.

| Finding | Outcome |
|---|---|
| A new input format touched two or three packages. | Fixed. It is one package and a line in a service file. `edge` and `point` know no format, and the text and Parquet classes are package-private. |
| `formats.file` had 24 files and four jobs. | Fixed: `file` (bytes), `store`, `s3` and `location` |
| `NameFilter` and `TransactionLogs` called each other, as did `Compression` and `StreamSource`. | Fixed |
| Concurrent store requests were written twice, and so was Parquet's magic number. | Fixed |
| A regular expression parsed JSON. | Fixed with Jackson |
| An abandoned S3 export left its temporary files. | `ResultWriter.close` deletes them. A killed process still leaves them. |
| A crash between the two renames of `--overwrite` leaves no output. | Left. The user asked to delete the old one, and the new one can be exported again. An atomic exchange needs a native call that NFS lacks. |
| A same-size edit during an import is detected only in three samples. | Left. Such an input has no right result, and modification times differ between copies. |
| A killed process leaves incomplete multipart uploads. | Left. They cost only storage, and listing them needs another permission. |
| `ResultPart.ArraySlice` is another use of "slice". | Left. It is public API. |
| `files` | No finding |

## Input listing, export, client and commands

| Finding | Outcome |
|---|---|
| An old output that only an absent machine held was not detected. | Fixed: the coordinators remember published paths. Paths that earlier versions published are unknown. |
| Cloned disk images counted as a shared directory. | Fixed: outside network file systems, a file's identity covers the machine. |
| Shards with one name and size that differed outside the sampled bytes counted as copies. | Fixed: full checksums, if the modification times differ. |
| Workers read their own descriptor for `--input /dev/fd/N`, and an empty `--input` named the working directory. | Fixed in the client. |
| A reused idempotency key replaced another job's output without `--overwrite`. | Fixed: algorithm, parameters and input must match too. |
| `--overwrite` could delete the job's own teleport or vertex file. | Fixed: refused. |
| A repeated `run` took one machine's `job.json` as proof of a complete output on the workers. | Fixed: it exports again. |
| `..` in a run file ignored symbolic links, and `--init DIR` treated the name as a glob. | Fixed. |
| Ended export attempts, a signal during `job result` and an exception in a concurrent run left staging directories. | Fixed. The last two have no automated test. |
| A write error on standard output gave exit code 0, and `submit` ignored graph options for points. | Fixed. |
| A new built-in algorithm needed its own command. | Fixed: `submit` needs no jar. |
| `on-workers` was parsed in three places, and `WorkerDiskExportStage` also managed the directory. | `ExportOptions` and `WorkerOutput`. |
| One pause delayed the hedges of the next. | Fixed; see export.md. |
| A killed client or worker leaves its staging directory until an export to the same parent 12 hours later. | Left: nothing else tells it from a paused one on a shared file system. |
| Replacing an output also deletes files that a user added, even on a retry by key or a repeated `run` on the workers. | Fixed (e7301c0): without `--overwrite`, such a retry is refused. Modification times cannot tell added files, since `mv` keeps them, so the rule uses names. |
| `StaggerClient` keeps one key for each job that it has seen. | Left: it is small, and separates exit codes 3 and 4. |
