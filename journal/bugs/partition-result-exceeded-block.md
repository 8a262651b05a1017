# A partition's result could exceed a block after acceptance

- **Found by:** the developers (models), in a code review.
- **Symptom:** by reading, a graph job failed at its first checkpoint if one partition's ids and values exceeded 1 GiB. It was not run at that size.
- **Cause:** the import checked only the partition's own block, whose packed integers can be smaller than 8 bytes a vertex.
- **Fix:** the import also refuses a partition whose ids and float64 values exceed a block. The related limits cannot fail an accepted built-in job: k-means allows 2^24 centroid values, or 64 MiB, and an import's manifest is checked before acceptance. A custom model keeps its documented limit of 1 GiB.
- **Cost:** none measured. Datasets that earlier releases stored are not checked again.
- **Test:** `PartitionLimitsTest.refusesPartitionWhoseResultExceedsBlock`.
