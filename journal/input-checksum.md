# A checksum of the rows that an import reads

**Problem.** A recomputation [took edited data](bugs/edited-input-recomputed.md). It runs on other workers than the first import, so a checksum must not depend on the splits.

| Option | Verdict |
|---|---|
| A CRC of each file in the listing | Not built. It reads the input twice, on one worker of each host, and an edit can follow it. |
| A CRC of each split's bytes, combined by position | Not built. A Parquet reader skips columns and reads outside its range, so it would have to fetch bytes that it does not need. |
| The checksums of the imported blocks | Not built. They depend on the partitions. |
| A hash of each decoded row | Chosen. It has one rule for all formats, reads nothing more, and covers every byte that reaches the job. |

A graph's checksum is the sum of its rows' hashes. That of points is a polynomial in them, since their order decides the result. Both have 64 bits; a string id enters with its CRC-32C. Neither resists an attacker.
An edit of a comment or of a column that is not read goes unnoticed, and changes no result. A later release that decodes a file differently refuses to recompute from it.

## Cost

The workers' CPU seconds for `stagger dataset import`, on two workers of two threads and four cores of a heavily loaded machine. The commits before and after the change alternated six times; the first run of each is left out as a warm-up. The change includes the [check of change times](bugs/hidden-write-during-import.md).

| Input | Before: median (range) | After: median (range) |
|---|---|---|
| 30 million edges, integer ids | 2.79 (2.55 to 4.00) | 2.87 (2.48 to 4.04) |
| 3 million edges, URL ids | 2.38 (2.14 to 2.43) | 2.33 (2.13 to 2.54) |
| 400,000 points of 128 dimensions | 1.23 (0.86 to 1.29) | 1.28 (1.10 to 1.36) |

The medians differ by -2% to +4%, which is within the spread of the runs. The first, cold import of integer edges took 9.8 s before and 12.2 s after, and that of URL ids 4.8 s and 4.0 s, in one run each.
