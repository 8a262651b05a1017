# `read_table` skipped compressed parts and accepted truncated ones

- **Found by:** independent tester (model), clients.
- **How it showed:** after `gzip` of one part, 19,799 to 29,210 of 30,000 rows. A TSV part that ended inside `3.79E-5` gave `3.79`.
- **Cause:** the listing ignored compression suffixes, only outputs on the workers had their rows counted, and nothing checked the end of a part.
- **Fix:** compressed parts are read, and the uncompressed file is preferred if both exist. A TSV part must end in a line break, and every table needs at least the rows that `job.json` states. Unlike recorded sizes, these checks also apply without `_GENERATION_PARTS`.
- **Cost:** an output from which rows were deleted raises `NOT_FOUND`.
- **Tests:** `test_compressed_part_is_read_once` and `test_truncated_part_raises` in `python/tests/test_incomplete_reads.py`.
