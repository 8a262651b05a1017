# k-means retained the centroids of every round

- **Found by:** an independent tester (model).
- **Symptom:** With k = 65,536 on workers of `256m`, the live heap grew by 8 MB a round, until the accepted job ran out of memory twice.
- **Cause:** An index refers to its predecessor until its drifts are computed. Only a search with bounds asked for them, so on a worker without memory for any bounds the indexes formed a list.
- **Fix:** Every pruned search completes the drifts of its index.
- **Cost:** Such a worker computes drifts that it does not use, as it already did for large models. Not measured.
- **Test:** `PartitionSearchTest.searchWithoutBoundsReleasesEarlierModels`.
