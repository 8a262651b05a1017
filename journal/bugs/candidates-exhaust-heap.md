# A no-data value in one column exhausted the heap of k-means

- **Found by:** an independent tester (model).
- **Symptom:** `assign` with 131,072 centroids ran out of memory in every attempt, at 40% of the estimate, when half of the rows had -9999 in one column. Seeding failed likewise.
- **Cause:** Where the products cannot tell the centroids of a group apart, all of them are candidates. Their arrays grew to 2.2 KB a cluster in each thread, of which the estimate counted 32 bytes.
- **Fix:** A panel holds at most 2,560 candidates. At that count the search decides among them, keeps the nearer of the winner and the row's label by the float64 rule, and goes on. Seeding decides at the ends of its batches, since its distance is defined for whole batches. The estimate counts the 2.8 MiB.
- **Cost:** One comparison for each product that has a candidate. See [k-means in bounded memory](../kmeans-bounded-memory.md) for the timing.
- **Test:** `CandidateLimitTest`.

The first design decided an overflow with float32 distances alone, since the second int8 digit overwrites the rows that the other panels still need. That would have slowed data which the second digit resolves, so an overflow has rows of its own.
