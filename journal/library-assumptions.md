# Assumptions about libraries and formats

The transport and the readers were tested mostly on files and sockets that the tests made themselves. This check compared them with each
library's source, and with files from other writers. [raft-recovery.md](raft-recovery.md) covers Ratis.

## Netty 4.2.22

Read: `unix/Errors.java`, `netty_unix_errors.c`, `AbstractChannel`, `SslHandler.handlerRemoved0`, and tcp(7) on `TCP_USER_TIMEOUT`.

| Assumption | Finding | Action |
|---|---|---|
| A refused connection's message contains "refused". | Wrong. The text comes from `strerror_r`, which the locale translates, and Netty appends the host name. An exit would be detected only by the 10 s timeout. | Match the error number, which the epoll transport puts in the message. With NIO, use the exception type. |
| An overloaded peer never triggers `TCP_USER_TIMEOUT`. | Wrong. A zero receive window counts too. The cost is a reconnection and a resend. | Corrected the comment and the docs. |
| `SslHandler` can be removed once the last write has completed. | Holds. Removal fails pending writes, and there are none. | None |
| A full send queue drops whole messages and recovers. | Holds at both limits; it had no test. | Two tests |

Treating every `ConnectException` as a refusal was rejected: epoll uses that type for `EADDRNOTAVAIL` too, so port exhaustion would report
a live peer as exited. The message format is not an API, but `reportsExitWhenPortRefuses` fails if it changes. No translated locale was
run; the test uses a constructed message.

## parquet-java 1.18.1 and parquet-floor 2.3

| Assumption | Finding | Action |
|---|---|---|
| Byte ranges that cover a file select every row group. | Only if `total_compressed_size` is right. `filterFileMetaDataByMidpoint` trusts it, and silently drops a group whose midpoint is past the end. No tested writer produces that. | The last split is unbounded. |
| A column can have two cursors. | They would share one page reader. | An error |
| The writer stores ids as given. | It takes a `String`. The Latin-1 ids `caf\xE8` and `caf\xE9` both came out as `caf` and U+FFFD. | The export fails and suggests TSV. |
| Every numeric column of a point file is a coordinate. | pandas stores a named index as a column, so 5-D points were read as 6-D. | The footer's `index_columns` is checked. |

## Files from other writers

NumPy 2.5.4, pyarrow 25.0.0, pandas 3.0.6 and Polars 1.44.2 wrote 127 files. Each was read whole and in 13 splits, and compared value by
value. They cover `.npy` versions 1 to 3 with each dtype, byte order and memory order; both Parquet page versions, five codecs, the
delta and byte-stream-split encodings, three list layouts and decimals; and multi-member gzip and zstd.

| Outcome | Files | Cases |
|---|--:|---|
| Exact | 102 | |
| Rejected with an input error | 21 | Unsupported dtypes, Brotli, archives, ORC, Feather, truncation, ambiguous headers |
| Misread, now an error | 2 | The named pandas index; the header `0,1,2,3,4` above integer rows |
| Misread, now right | 1 | The columns `targetHost,sourceHost` reversed every edge. |
| Misread, documented | 1 | The pandas header `0,1` above integer edges. Many real edge lists start with that edge; see numbered-header.md. |

NumPy, pyarrow and Polars read Stagger's `.npy` and Parquet labels.

Seven small text files were also rewritten in 253 ways: line endings, delimiters, quotes, titles, number spellings. Each variant gave the same
rows or an error, apart from those whose data changed and one with reordered point columns. That led to the check across files in
[design-review.md](design-review.md).

## S3 (AWS SDK 2.59.7)

The tests ran against SeaweedFS in a network namespace with only a loopback interface. Amazon S3 itself is untested. The source of the
SDK's HTTP client was not available, so its behavior was observed.

| Assumption | Finding | Action |
|---|---|---|
| The SDK contacts only the endpoint. | It follows `http_proxy`. | Kept, since a user sets that on purpose; documented. |
| A variable is either unset or has a value. | An empty `AWS_ENDPOINT_URL_S3` hid `AWS_ENDPOINT_URL`. With a region set, requests for a private store would go to Amazon. | Empty counts as unset. Half a key pair is an error. |
| Only Stagger writes `_INCOMPLETE`. | Any prefix with that object counted as empty, and an export deleted it without `--overwrite`. | The marker is `_stagger-incomplete`. |
| A location is a path or an `s3://` URI. | `--output s3a://bucket/x` succeeded, into the local directory `s3a:`. | Other schemes are errors. |

## Table formats

The files of a Delta Lake, Hudi or Iceberg table, or of a Spark streaming sink, include superseded and uncommitted rows. Only a log
*below* the input was detected, and only for the first two. `table/day=3` and Iceberg's `table/data` were read without complaint.

Checking the ancestors of every file would cost three S3 requests for each directory. The listing checks those of the first Parquet file
only, which is three requests for each level. It misses a table whose log the worker may not list, an Iceberg table with a custom data
path, and a glob that spans plain files and a later table.
