# Python's `read_table` mixed two results

**Found by** an independent tester (model), clients.

**Symptom.** During an overwrite, a table of 100,000 vertices had 130,508 rows.

**Cause.** It listed the parts, and then opened each by path.

**Fix.** A read compares the bytes and the modification time of `job.json` before and after, and the job with the one that was opened. A difference raises `CONFLICT`.

**Cost.** A few more small requests for each read.

**Test.** `test_output_that_is_replaced_during_a_read_raises` and `test_output_that_was_replaced_after_opening_raises` failed before.
