# Input shapes, and requests to S3

## Problem

The new graph import was tuned on text with hashed ids. Other ids, formats and locations could have become slower unnoticed, so 17 combinations were
timed against 637f048. `docs/performance.md` has the table and the method: 15 million edges on four pinned workers.

No whole command was slower. Most of the gain is in iteration (0.7 s against 1.2 s) and in the client. Import alone is slower in crawl order
(0.52 s against 0.42 s) and on the sparse graph (0.80 s against 0.54 s). That was not profiled.

One pair of first nights on eight one-core machines under `rotating`, with 30 million edges, agrees. All results were verified. The machines were needed
before the other two pairs could run.

| Seconds | Crawl order | Hashed | URL | Sparse | Random |
|---|--:|--:|--:|--:|--:|
| 351b807b | 5.8 | 9.9 | 14.8 | 7.8 | 10.0 |
| 637f048 | 21.1 | 21.2 | 22.8 | 21.4 | 18.7 |

## The worst gap

Hashed text took 16.5 s from SeaweedFS and about 3 s from files. `curl` showed 125 ms for a range request of any size, against 3 ms for a Parquet object. Uploading
the text with the content type of a compressed format removed the delay, so the server apparently compresses text and inflates a whole chunk for each request.

The cause of the delay was the server's, but it exposed ours: the time of an import was its number of serial requests. A remote store has such a delay too, and
loopback hides it. All later runs therefore use a proxy that adds 30 ms to each request.

| Split | Requests before the changes |
|---|---|
| 9 MB of text | The file's head, then windows of 0.25, 1, 4 and 4 MiB. The last could reach 4 MiB past the split. |
| Parquet | The head, the last 8 bytes and the footer, even if the split had no row group. Three of four splits had none. |

The first guess was that only text needed work, because Parquet reads 4 MiB at a time and looked fine without the delay. With it, Parquet was as slow as text.

## Changes

Seconds of the whole command, in three runs:

| Change | Hashed text | gzip in crawl order | Hashed Parquet |
|---|---|---|---|
| None | 6.3, 6.4, 7.0 | 2.6, 2.7, 3.3 | 5.6, 5.8, 6.7 |
| A text split is prefetched with three concurrent requests (f9654587) | 5.0, 5.0, 5.1 | 2.5, 2.5, 2.7 | 5.8, 6.2, 6.6 |
| The footer comes with the last bytes, and both ends of an object are cached (3d4deac0) | 4.1, 4.3, 4.6 | 2.4, 2.6, 2.6 | 4.2, 4.4, 4.4 |

The first two rows alternated, and differ in one class. The third ran later, on a newer build, whose time from local files had not fallen (3.1 s against 2.9 s).

Prefetching starts at the first read beyond the head, so that reading a file's schema costs no more than before.

Not done: prefetching Parquet column chunks, which would double the buffers of a table with hundreds of columns, and `.npy` or `.fvecs` rows.

## Warm start

With 2% of the links changed, a warm start took 3.4 s against 3.0 s at 090943b9. Iteration fell from 0.66 s to 0.53 s, but import and join rose from 1.61 s to 1.83 s.
