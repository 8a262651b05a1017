# Python refused an intact `cluster-sizes` table

**Found by** an independent tester (model), fixes of the clients. No release has the bug.

**Symptom.** `read_table("cluster-sizes")` raised `NOT_FOUND` on a Parquet output of k-means.

**Cause.** 2a6fffb5 compared every table with the job's vertex or point count.

**Fix.** An ordinary output has that check only for the built-in graph jobs and for k-means' `assignments`.

**Cost.** A custom job's ordinary output has no check of its row count.

**Test.** `test_summary_table_may_have_fewer_rows`.
