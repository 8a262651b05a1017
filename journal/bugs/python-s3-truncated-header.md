# Python took an S3 response with a truncated header for an empty success

- **Found by:** independent tester (model), clients.
- **How it showed:** after one disconnect behind the status line, `read_array` returned an uninitialized buffer, and `find_latest_output` an older output or `None`.
- **Cause:** PyArrow reports such a response as a success: a size of 0, an empty listing, or a read that writes no byte.
- **Fix:** a read goes into a buffer that ends in a random sentinel. It has three attempts while the sentinel remains or the size is 0. Of three listings, the longest counts, since any page can be truncated.
- **Cost:** each S3 listing of an output or its parent runs three times.
- **Still open:** three truncated listings or `HEAD` responses in a row pass as an empty prefix or file. A listing from PyArrow has no response headers, so repetition only narrows the trigger. The input listing in `input_protection.py` is not repeated.
- **Tests:** `test_truncated_header_of_any_response_is_retried`, and `test_consecutive_truncated_listings_are_retried` (expected to fail), in `python/tests/test_incomplete_reads.py`.
- **Replaced** by [complete responses from botocore](../s3-complete-responses-and-fenced-writes.md), which closes the open case.
