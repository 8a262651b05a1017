# Parquet with a column for each dimension exhausted the heap

**Found by** an independent tester (model), clients.

**Symptom.** k-means on 100,000 x 768 float32 (293 MiB), written with the defaults of pandas, ran a worker of 768 MiB out of memory.

**Cause.** Each open column kept a read buffer, two page buffers and its dictionary, without a common budget. Smaller buffers cannot fix that:
the dictionaries of such a file hold nearly every value, so they alone are as large as the row group.

**Fix.** The columns of a table share a quarter of the heap divided by the core count, and at least 16 MiB. If the buffers of a column exceed its share,
`BoundedChunkReader` decodes as many values as fit in the share, drops the buffers, and later resumes from a cursor, reading the page and the dictionary again.
The same cluster now completes 100,000 x 768, 100,000 x 1,536 and 4,000 x 16,384.
The footer, the pages of the one column being decoded, and about 10 KiB for each column are outside the budget.

**Cost.** Repeated reads if the budget is small. On S3 each is a further request, which was not measured. The 768 columns from a local file,
in a new JVM with three cores, in three alternating runs on a busy machine; all returned the same values:

| Reader | Heap | Seconds |
|---|---|---|
| Before | 8 GiB | 4.2-5.3 |
| After | 8 GiB | 4.0-4.2 |
| After | 768 MiB | 4.6-4.8 |
| After | 128 MiB | 9.2-10.3 |

**Test.** `BoundedChunkReaderTest.readsAWideRowGroupThatExceedsTheHeap` runs out of memory without the budget. Its other tests compare small budgets with an unlimited one.
