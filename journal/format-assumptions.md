# Assumptions about file formats and S3

The readers were tested mostly on files that the tests wrote themselves. Two checks compared them with each library's source, and with files
from other writers. See also [numbered-header.md](numbered-header.md) and [table-detection.md](table-detection.md).

## Parquet (parquet-java 1.18.1, parquet-floor 2.3)

Read: `ParquetMetadataConverter`, `ParquetFileReader`, `ColumnReaderBase`, and the format's `Compression.md`.

| Assumption | Finding | Action |
|---|---|---|
| Byte ranges that cover a file select every row group. | `filterFileMetaDataByMidpoint` trusts `total_compressed_size`, and drops a group whose midpoint is past the end. | First an unbounded last split, then the next row's rule |
| They select the groups in order. | It also trusts a `dictionary_page_offset` of 0, which some writers state (PARQUET-1402). A small last group then falls in the first split, which would permute the labels. Reproduced with an edited footer. | Groups are assigned by row count alone. |
| The reader refuses empty row groups. | Only `readRowGroup` does; `readNextRowGroup` skips them. | They belong to no split. |
| A column can have two cursors. | They would share one page reader. | An error |
| The writer stores ids as given. | It takes a `String`. The Latin-1 ids `caf\xE8` and `caf\xE9` both came out as `caf` and U+FFFD. | The export fails and suggests TSV. |
| Every numeric column of a point file is a coordinate. | pandas stores a named index as a column, so 5-D points were read as 6-D. | The footer's `index_columns` is checked. |
| A regular expression can read `index_columns`. | It missed the names `año`, which JSON escapes, and `d[x]y`. | Jackson parses it. |
| Columns have the order of the data frame. | PyArrow stores the index last, so `set_index('page')` reversed every edge. | A named index comes first. |
| An unnamed index is `__index_level_0__`. | fastparquet names it `index`. With `--weighted` it became the weight. | Skipped too |

## Compression (JDK 25, zstd-jni 1.6.0-1)

Read: `GZIPInputStream` and `ZstdInputStreamNoFinalizer`.

| Assumption | Finding | Action |
|---|---|---|
| Reading all bytes of a gzip page verifies it. | The checksum is verified only by a read past the end. | One more byte is requested. |
| A file that ends inside a later member or frame is an error. | Holds at every length, for zstd and for `StrictGzipStream`. | The test tries each length. |

## S3 (AWS SDK 2.59.7)

The tests ran against SeaweedFS on the loopback interface. Amazon S3 itself is untested. The source of this SDK version was not available,
so its behavior was observed.

| Assumption | Finding | Action |
|---|---|---|
| The SDK's retries outlast a short outage. | It makes three attempts. Connection resets for 0.5 s failed a job. | 36 attempts in about 45 s, without the circuit breaker. A wrong endpoint takes as long to report. |
| It retries a truncated response. | Not a listing, whose `IOException` is the second cause of a parse error. `retryOnExceptionOrCauseInstanceOf`, the first guess, checks only one cause. | The root cause is checked. |
| A request can be repeated after its response was lost. | Holds on SeaweedFS, also for the completion of a multipart upload. | A proxy in the test disconnects every first attempt. |
| The SDK contacts only the endpoint. | It follows `http_proxy`. | Kept, since a user sets that on purpose; documented. |
| A variable is either unset or has a value. | An empty `AWS_ENDPOINT_URL_S3` hid `AWS_ENDPOINT_URL`. With a region set, requests for a private store would go to Amazon. | Empty counts as unset. Half a key pair is an error. |
| Only Stagger writes `_INCOMPLETE`. | Any prefix with that object counted as empty, and an export deleted it without `--overwrite`. | The marker is `_stagger-incomplete`. |
| That marker means an incomplete output. | A client that is killed after it copied `job.json` leaves both. | Such an output needs `--overwrite`. |
| A location is a path or an `s3://` URI. | `--output s3a://bucket/x` succeeded, into the local directory `s3a:`. | Other schemes are errors. |
| A location is an object or a prefix. | It can be both. A check for that was built, but its request is denied to credentials that are limited to the prefix. | The prefix applies; documented. |

## Files from other writers

Each file was read whole and in 13 splits, and compared value by value. The writers were NumPy 2.5.4, PyArrow 25.0.0, pandas 3.0.6 and Polars 1.44.2;
the second check added DuckDB 1.5.1, fastparquet 2025.12.0 and delta-rs 1.5.0. The files cover `.npy` versions 1 to 3 with each dtype, byte order
and memory order; both Parquet page versions, five codecs, the delta and byte-stream-split encodings, three list layouts and decimals; multi-member gzip
and zstd; and text with each delimiter, header and index option.

| Outcome | First check | Second check | Cases |
|---|--:|--:|---|
| Exact | 103 | 180 | |
| An input error | 23 | 75 | Unsupported dtypes, Brotli, Hadoop's LZ4, archives, ORC, Feather, truncation, ambiguous headers, Delta tables |
| Misread | 1 | 2 | The numbered header of pandas; now only with tabs or spaces |

The counts are after each check's fixes. No `.npy` file was ever misread. These text files were:

| File | Earlier effect | Now |
|---|---|---|
| `0,1,2,3,4` above integer points; `0` above 1-D points | An extra point | An error |
| `targetHost,sourceHost`; `weight,a,b` | Columns were exchanged. | Matched by name |
| `target,origin` | Every edge was reversed. | An error |
| `_c0,_c1`, `column_0,column_1` or `V1,V2` above string ids | An extra edge | An error |
| Concatenated files of string ids, each with a header | Extra edges | An error |

Seven small text files were also rewritten in about 250 ways in each check: line endings, delimiters, quotes, titles, number spellings. Each variant gave the same
rows or an error, apart from those whose data changed and one with reordered point columns. That led to the check across files in
[design-review.md](design-review.md).

## Cost of the second check's changes

`FormatBenchmark` ran on one core, alternating between the versions. Figures are CPU nanoseconds a row: median (worst).

| Input | Pairs | Before | After |
|---|--:|--:|--:|
| Integer TSV | 6 | 8.4 (10.0) | 8.2 (9.8) |
| CSV of URLs with a header | 6 | 61 (70) | 60 (80) |
| gzip CSV | 4 | 68 (75) | 71 (80) |
| Parquet edges | 4 | 126 (135) | 125 (131) |
| `.npy` points | 4 | 423 (475) | 418 (455) |

The first test for a repeated header called `Arrays.equals` for each row, and raised the URL figure from 63 to 76 ns. Comparing the lengths first removed that.
Formats are service providers, and finding them opens every jar. That takes 0.1 s in a bare JVM, but SLF4J has already done it in a node.
