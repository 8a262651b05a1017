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
